# Load shedding: goodput and handoffs beyond capacity

[Overload](overload.md) covers the failure detector on saturated processors. This entry covers lookups and handoffs.
Each figure is one run. Other changes landed between the runs, so only neighbouring rows compare well.

## Problem

At the upload limit, success fell to almost 0 and stayed there ([growth](growth.md), `reports/limits.md` at 3f08999). Queues held 1 s of the
whole limit but drained at a fraction of it, so replies came after their hedges. Members dropped independently, and a read needs 43 of 64.
A refused delegation fell back to naming the members, which cost the same anchors more and was never refused.

## Lookups (simulated)

`reference.toml` with 256 peers and 30 s at ten times the load. The first row had 60 s.

| Change | Succeeded | p99, ms |
|---|--:|--:|
| Before | 70% | timeout |
| Shed levels, and queues bounded by their wait | 84% | timeout |
| `Busy` as its own reply, with backoff; a reserve in the retry budget | 91% | timeout |
| The forwarder reports its queue, and the client waits 400 ms longer | 100% | 1,950 |
| The wait in proportion to that queue (for the p99 at normal load) | 99.9% | 2,710 |
| A delegation's level falls with each refusal, instead of being random | 100% | 1,200 to 1,380 |

Anchors then run at 80 to 90% of their limit, so a handoff overloads them, and the 2 s target holds only without one. With a surge of 60 s, four builds had
3 to 5 handoffs, and 92 to 99% of the lookups succeeded. The final one had 94%, and 65% of the writes; before, 70% and 37%. Its p99 was 947 ms from 10 to 20 s after
the surge, and then 486 ms; before, 4,424 and 4,337 ms. At 20 times, 270 to 420 lookups
a second succeed, as many as at 10 times; before, 140 to 350.

One group, reads only, from `TestOverloadedGroupKeepsServingReads`. Cells are reads a second.

| Limit | Offered | Capacity, estimated | Before | After |
|---|--:|--:|--:|--:|
| Upload, direct reads | 250 | 140 | 57 | 115 |
| Upload, delegated reads | 120 | 55 | 10 | 56 |
| Processor, direct reads | 100 | 60 | 14 | 30 |

At normal load with a storm, three seeds of the reference mix had a p99 of 472 to 480 ms before, and 504 to 672 ms in intermediate builds. Most of that difference
was logins: in two seeds, 61 and 53 other reads took over 500 ms, against 71 and 55. A later build had 411 ms against 472, with 4,445 bytes and 21.7 datagrams
a second against 4,809 and 23.2, but it also had changes to membership. Two `login.toml` runs went from 2,220 and 2,180 to 1,900 and 2,170 ms.
`open_network.toml` had 194 ms, 2,142 bytes and 16.4 datagrams a second before, and 195 ms, 2,020 and 15.7 in the end.

## Handoffs (real processes)

One group, 384 peers, half the default upload limit, about twice its capacity, and 35% of the peers crash in 220 s.

| Build | First handoff |
|---|---|
| Upload shares only | Decided in about 15 s. No member became ready, and the group was lost. The same with 2,000 peers at the default limit |
| Each member admits one write a second | No member was ready after 80 s |
| Only levels 0 and 1 are admitted, and transfers get 60% | Active after 45 s. The second took 110 s, and 1 to 12% of lookups succeeded meanwhile |
| Values are no longer shed, and all writes above 2 a second are refused | None ready after 40 s: members whose values overflowed did not count as overloaded |
| They do | One of two runs lost the group: members that are no anchors saw fewer than 2 writes a second |
| All writes are refused, for 3 s | 15 to 20 s. Writes slipped in afterwards, and one of two runs lost the group in the second handoff |
| For 15 s, and one address cannot cause it | 20 to 30 s; the second took 70 to 90 s. Two of two runs kept the group and lost no write; 15 and 24% of lookups succeeded, and under 1% in the worst 30 s |

The margin is thin, and both runs were still failing lookups 10 to 20 s after the load. The 3 s build also kept its group in `sustained_overload.toml` with 2,000 processes,
with two handoffs and 1 to 23% success from the first on. A shared bulk window of at least 12 calls, instead of 3, made a learner's copy no faster.

The cause was failed writes. Each sits on a few members, and anti-entropy spreads it slowly or never. A takeover compares about 50 × 50 pairs of stores,
and each pair descends to every record in which it differs. We estimate that even 30 such records cost tens of megabytes. We now refuse all writes during an overload.
The writes of its first seconds still remain. Admitting a write at all members or at none would need a second round trip, and was not built.

## Wrong guesses

- **A guaranteed share is enough for repair.** The work grew faster than any share, see above.
- **Levels help everywhere.** A delegation needs one member, so a fixed level only starves some calls. For values and forwarded writes, levels let one client
  at level 0 fail all others; `flood_test.go` keeps that attack.
- **Scaling the upload limit down scales the problem.** At 30 kB/s, one delegation or one collector's batch takes about as long as the timeouts allow, so those runs misled us.
- **Stalled reads are harmless.** They counted as a burst, so an overload moved all direct reads to the 20 anchors: 135 reads a second instead of 205.
- **Shedding is free.** On a saturated processor a shed query costs half of a served one, and levels alone made it worse: 0 reads a second of a capacity of 118, against 5 to 80.
  Starting with probes after an overload gave 60 to 80. Growing the window by 2 instead of 8 for each vote added little, and was dropped.

## Open

- With 1,500 slow clients at twice the processor capacity of a directly read group, goodput is still near 0: each client learns too late, and its search for a newer route adds 12
  datagrams. Suppressing those searches raised a milder case from 35 to 62 reads a second, but would keep a client on a dead route.
- `load_surge_home.toml` with 2,000 processes on 35 cores, before delegations changed their level, saturated the processors: 36% succeeded.
- Senders choose their levels, and identities are free, so a flood can pose as the most important traffic. From over 20 addresses it stops the writes of a group.
- One-core machines that saturated after a partition stayed saturated in `machine_faults`. We did not investigate that.

## The copy rate of a learner

In `sustained_overload.toml` with 2,000 processes, a group waits its full 60 s for learners that have not copied 10 MB. We guessed that the bulk window reads the sources' upload queues as congestion of the
learner's downlink. A shared window of at least 8 calls, with 40% of an overloaded uplink for copies, took success from 24.6% to 30.3% and ended the run within its latency window, in one run each.
Both made two handoffs. That window queues 460 ms on a 4 Mbit/s downlink, where `TestBulkCopy` allows 200, so we did not keep it. A source that reports its own queue time would separate the two causes.
