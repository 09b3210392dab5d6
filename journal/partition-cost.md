# The cost of an even partition

## Problem

An even partition took [twice the processor time of a full restart](scenario-runs.md). An invitation both probed a candidate and started its copy. So every stalled group had
half of its slots copied, first on the side of its majority and a minute later on the other, although no recovery could be ordered.

## Changes

An invitation can now defer the copy. A member does so if it reaches no majority, or fewer than 40 members and at most two thirds of the candidates. After an order, the newcomers copy as members.

The rows are cumulative: `partition_50_50.toml`, 256 simulated peers, seed 1. The supervisor orders nothing during this partition.

| Change | Copies started | Recoveries | Lookups succeed, 5 to 35 s after the end |
|---|--:|--:|--:|
| 3f08999 | 729 | 4 | 54% |
| Deferred copies | About 220 | 4 | 5% |
| The evidence outlasts a list; no order for members that have returned | 171 | 0 | 99.8% |
| The evidence lasts another heartbeat; no copy for vacant members that answer | 1 | 0 | Not recorded |

The mean upload fell from 26.4 to 9.0 kB/s, and the datagrams from 70 to 44 a second. The worst group ends with 5 colluders instead of 10. Seed 2 had no recovery either.
Pings, reports and invitations are now 41% of the datagrams. We did not repeat the run with 2,000 real processes.

A loss in one group has live candidates, so its copies still start at once: `group_recovery.toml` was active again after 32 s with 512 peers, for seeds 1 and 2.
`storm_instant.toml` passed with seeds 1 to 3, before and after. A recovery that is ordered during a partition now copies after the order, which took 34 s instead of 14 to 25 s.

## Wrong guesses

- **The groups were recovered during the partition.** Here the supervisor ordered all four in the two seconds after its end, because its probes then succeeded. It now waits up to 30 s
  if most of the replaced members answer, and an arbiter that has just regained its own quorum waits 60 s.
- **Candidates are always a sample of both sides.** The supervisor draws its next list from its own side, and then all of them answer.
