# Linear membership traffic, and fewer epochs

All figures are simulated, with 256 peers in four groups, and one run for each seed.

## Problem

On saturated machines, every timeout in the membership protocol started an exchange of all members with all: the fallback after
silent collectors, later agreement rounds, stall reports, promises and the probes after three failures. A calm group changed epoch
13 times an hour, nearly always for one member. The targets were a quarter of the datagrams, 7 epochs an hour and a write pause under 2 s at p99.

## Method

The scenarios are variants of `peak_and_storm.toml`, with the colluder tactics that d1df40b has:

| Name | Change |
|---|---|
| Full | None |
| Small | 10 records per peer, a third of the lookups, no corrupt transfers |
| Calm | Like Small with almost no load, no storm, two hours |
| Hostile | Like Small with few lookups, and 15% colluders that drop replies and withhold statements |

"Membership" is the message types of statements, pulls, heartbeats, probes, descriptions, invitations and lists. It includes the pings
of NAT detection and of congestion control, and excludes relayed copies. The pause runs from the 22nd freeze to the 43rd activation.

## Result

The new column includes the new state transfer and uplink, which landed at the same time.

| | d1df40b | New |
|---|---|---|
| Full: membership, thousand datagrams | 877 / 967 / 1,231 | 344 / 366 / 430 |
| Full: of these, statements and pulls | 578 / 688 / 778 | 105 / 119 / 154 |
| Full: epochs | 40 / 38 / 37 | 16 / 16 / 19 |
| Full: median and longest pause, s | 2.7, 50 / 8.8, 61 / 3.3, 72 | 1.3, 5.8 / 1.4, 14 / 1.4, 13 |
| Calm: epochs per group-hour | 10.5 / 14.3 | 6.3 / 5.6 |
| Calm: membership, thousand datagrams | 2,692 / 2,912 | 2,218 / 2,147 |

**The traffic target is missed.** Statements fell to a sixth, but heartbeats are now a quarter of the total in Full and two thirds in Calm. They keep the NAT
mappings through which monitors forward, so only fewer monitors would cut them. **The pause target is missed too.** In Small the median
is 1.1 s, of which 0.6 to 0.7 s are the ready and retire certificates. The slowest handoffs wait for a checkpoint.

**An epoch needs about as many signature checks as before,** 22,000 to 29,000 without those of proofs. Dropping the statements of round 1 saved 2,200, and the checkpoint added
2,700. Five certificates of 43 signatures for 64 members are 14,000, a floor without aggregated signatures. The total fell with the epochs.

## Each change's own gain

Small, seeds 1 / 2 / 3. Each row removes one change.

| Variant | Epochs | `update`, thousand datagrams | Write p99, ms | Lookup p99, ms |
|---|---|---|---|---|
| All changes | 14 / 20 / 14 | 75 / 100 / 73 | 922 / 934 / 980 | 500 / 619 / 548 |
| Each failure is reported at once | 51 / 56 / 54 | 233 / 257 / 236 | 1,500 / 1,410 / 1,650 | 605 / 874 / 535 |
| Collectors forward every report | 17 / 23 / 19 | 102 / 113 / 111 | 971 / 1,070 / 1,240 | 659 / 694 / 661 |
| One distributor for each shard | 18 / 18 / 19 | 75 / 88 / 68 | 979 / 1,070 / 970 | 708 / 509 / 613 |

Two collectors and certificates in place of eight collectors, with nothing else changed, took `update` from 350 / 376 to 220 / 226 thousand.
The detector took the pings and replies of `storm_instant.toml` from 48 to 34 thousand; its main gain is the bound under false claims, which a test checks.

The second distributor gains nothing with 5% colluders. It and two later changes are there for groups with many. Hostile, cumulative:

| Variant | Median pause, s | Recoveries |
|---|---|---|
| d1df40b | 1.4 | 0 |
| One distributor | 2.7 / 3.4 | 0 / 0 |
| Two, and three collectors, for the statements of a freeze | 2.5 / 1.8 | 1 / 0 |
| A substitute for distributors that have not signed | 1.5 / 1.6 | 1 / 1 |
| Locked values need no proposer; a round with a lock lasts longer; faster pulls | 1.4 / 3.0 / 1.5 | 0 / 0 / 0 |

Those recoveries were in groups with 13 or 14 silent colluders. In the one that we traced, a batch and the failures during its replacement left a bare quorum.
So batching does spend slack: 3 slots of 21. Colluders that sign and then do not forward defeat the substitutes, and cost a retry.

## Options that were not kept

| Option | Why not |
|---|---|
| Batch in the plan, and report each failure at once | Each failure would cost 64 reports, which every member verifies |
| Wait at most 5 or 10 minutes | By calculation 7.8 and 6.6 epochs an hour, before colluders waste any |
| Replace a failed frontend at once | We expected dead forwarders to raise the lookups' p99. The table shows no such effect |
| Rotations wait 5 minutes for slow learners | Tried for campaign runs in which each rotation cost the quorum. Over 24 such seeds the median run took 107 s against 109 s |
| Members subscribe to whoever answered their pull | In a slow phase all members pull, and each would then get several copies |

## Wrong guesses

- **Votes would be most of the traffic.** Reports were half of it, because collectors passed on each false report of a colluder.
- **Pulls would spread a certificate if all distributors are silent.** From one holder that takes seconds. Late collectors now name their own distributors.
- **The load signal would make the postponement of epochs unnecessary.** It lengthens handoffs, and a campaign seed then spent most of its time frozen.
  An epoch that repairs nothing now waits in proportion to the last handoff, which needs no load estimate.
- **The load signal would cover slow members.** With round trips of 7 s it had no samples, and live members were voted out. A probe now
  fails at its first timeout only if another member has answered meanwhile.
- **Holding a list back for two suspects would still be right.** Suspects now wait for that very list, so each waited for the other, and two epochs followed within seconds.
