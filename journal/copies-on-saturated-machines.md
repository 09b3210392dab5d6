# Copies and handoffs on saturated machines

All figures are simulated unless marked real: the first 480 s of the storm, with 400 peers in four full groups on eight rented cores, `--cpu-slowdown 1.25` and, except in the first table, `--stolen-time`.
A machine then holds eight members of each group, so a handoff hits it harder than in a large ring. Any change alters the later events, and a run has five to nine handoffs.

## Problem

With 25,000 real peers, copies, listings and anti-entropy were 8.5 of the 28 datagrams per peer-second of the worst minute. We expected that half of them were waste.

## Where the datagrams go

We labelled each call with its caller (ee4d0d63, seed 2, seven handoffs). Replies are estimated from their sizes, and relays are not included.

| Thousands of datagrams | Requests | Replies | Remark |
|---|--:|--:|---|
| Records of copies | 28 | 649 | 0.1% arrive twice, and 1% through a relay |
| Lists and checks of copies | 7 | 41 | 61 bytes for each record, so about one list |
| Anti-entropy: records | 5 | 40 | Mostly the colluders' partial writes; 1% arrive twice |
| Anti-entropy: comparisons | 17 | 28 | A quarter through relays |
| Takeovers: records | 10 | 53 | Partial writes again; six records for each request |
| Checkpoints: merges and downloads | 10 | 33 | Two or three proposals for each handoff |

**That guess was wrong: four fifths are records that their receiver lacked.** The floor also exceeds 4, because the survivors share it: it is about 5.2 in the storm's last minute (computed), and partial writes add over 1.
So we moved the work instead, away from saturated machines and from the monitors' reads.

## Changes

| Commit | Change | Why |
|---|---|---|
| c2b095e3 | Replies carry the utilization, and every fetch spares the overloaded suppliers first | A copy had spared the first third that declined, which the moderately busy ones filled, and none once an epoch was pending |
| | A newcomer far above the median copies down to 20 records a second, also while an epoch is pending | It had then run unpaced |
| | A paced copy lists three parts at a time | All 16 lists were a burst of 700 datagrams |
| 6c2b1b0f | A further proposal is compared with the signed one. No merge starts while a fetch advances, for up to 16 s. An overloaded or copying proposer yields its turn | A handoff on busy machines had up to twelve merges |
| | A handoff is urgent from 11 missing members instead of 8 | The timeout of a stall [falls only from there](stopped-range.md#the-other-changes) |
| 5dbb58a4 | For 8 s, the fetch of a takeover has the class of a background copy | Nearly all its suppliers are monitors. A quarter of the group's lookups took over 1.2 s in that phase |
| | A handoff passes over a source of a false index, and postponed proposers keep their distance | Each download from a colluder cost a whole list |

**The throttle ends when a quorum may need the member:** with over 14 newcomers, vacancies and unresponsive members, in a recovery or stall, 10 s into an agreement, or 20 s into a freeze. A general overload throttles nobody, because the threshold is relative.
Colluders that claim to be idle can lower it only to 80%, and spare at most a third of the suppliers. A candidate gets no heartbeats, so the median is that of the suppliers' replies.

## Result

The three commits together, against 580a9d90 with the first two reverted. Seeds 3 and 4 were not used for tuning.

| Seeds 3; 4 | Without | With |
|---|--:|--:|
| Lookup p99, ms | 1,360; 1,600 | 945; 1,130 |
| Worst minute's p99, ms | 1,710; 2,840 | 1,070; 2,170 |
| Lookups over 1.2 s during their group's fetch, % | 23.5 | 5.0 |
| Busiest machine in its worst minute, % | 89; 91 | 82; 89 |
| Copies and fetches, datagrams per peer-second | 3.97; 4.20 | 3.78; 3.88 |
| Summaries | 0.78; 0.72 | 0.55; 0.56 |
| Finished copies: median and longest, s | 112, 258; 96, 215 | 90, 138; 103, 239 |
| Freeze to activation: mean and longest, s | 20, 29; 13, 20 | 16, 22; 14, 20 |
| Fewest members that had become ready by the next freeze | 60; 62 | 61; 61 |
| Writes saved, % | 99.35; 99.81 | 100; 99.90 |

No run had a report of a stall or a recovery. Part of the fall in datagrams is only deferred, because slow copies are unfinished at the end.

Each commit by itself, on the seeds that we tuned on:

| Build | Seeds 1; 2 |
|---|---|
| fbfddb7c | p99 1,500; 1,890 ms. Longest handoff 24; 26 s |
| With c2b095e3 | p99 **2,510**; 1,150 ms. Longest handoff **47**; 21 s |
| And an early form of 6c2b1b0f | p99 1,460; 1,350 ms. Longest handoff 27; 22 s |
| The background class, with small ranges | Lookups over 1.2 s during the fetch: 1.6 to 0.5% on idle cores, 7.2 to 2.3% on busy ones. Mean handoff: 14 to 15 s, and 12 to 16 s |
| And the rest of 5dbb58a4, on those busy cores | Downloads of 1.6 MB for each handoff instead of 2.7. Mean handoff 14 s |

**The throttle alone is no sure gain.** Its bad run had one handoff with twelve merges beside seven vacancies, four reports of a stall, and 35 lookups that timed out. We did not isolate the throttle's part in that.

With the three commits, 3 of the 12 seeds of `TestSaturatedGroupRarelyLosesItsMajorityInASlowerStorm` lost their majority, where it allows 2. Restoring the urgency of handoffs did not help.
Under a general overload every supplier declined, so a saturated peer now allows no decline. The test then passes, but twelve seeds cannot tell that from chance. The figures above precede that change.

## Tried in vain, or not built

| Option | Result |
|---|---|
| Fetch the records of a proposal as soon as it is signed | Mean handoff 15 s, as without it |
| Ask replaced members last (kept) | We blamed them for the fifth of a takeover's requests that time out. It is still a sixth |
| Postpone merges once half of a fetch is done | A checkpoint with one unavailable record then delayed the honest one |
| Reject a false index by the digest of its first reply | Not built: a colluder can send the right digest, so only our tactic would lose |
| Copy by prefix | Not built. Beside partial writes a third of the prefixes differ from the lister's, so it saves about 3% of these datagrams (computed) |
| Anti-entropy on the word of two members before a handoff | Not built: it makes injection easier |

## Open

- **A slower copy relieves a machine only by outlasting the storm.** A machine gets about one copy a minute, whatever their rate.
- **No member knows how many others are incomplete,** because late ready statements are not spread. If an epoch does need a throttled newcomer, most of its copy is still ahead, and a stall is reported after 40 s.
- A handoff still takes 10 to 20 s beside colluders, because each member lacks about 150 of their partial writes.
