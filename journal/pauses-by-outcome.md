# Pauses of overloaded clients

## Problem

Bulk writers on saturated one-core machines saved 9 to 11 records a second, against 25 in an earlier run. We first looked for a regression. But on one real core (100 peers, 24 writers, tmpfs) the older build saved 57 a second in one run and
collapsed as far as the newer in the next: the overload is metastable in both. In simulation, six writers made two groups lose their quorums.

The writers never slowed down. Replies that follow a commit were no samples of the load signal, so a process that only writes had a signal of zero. Leaders refuse by that signal, and the [pauses](unreadable-writes-after-overload.md) were a multiple of it.

## Changes

1. A reply reports how long its handler took, so writes measure queues too, and leaders refuse new writes.
2. A pause doubles from 1 to 8 s with each round that an overload fails, and loses a fifth with each success.
3. A pong reports the utilization. A pausing client pings every 2 s, and a member under 80% cuts the pause to a quarter.

| Simulated: 12 writers, 100 peers on two cores. Records saved in 100 s | Rented cores | 2 times slower | Uniform cores, 5 times slower |
|---|--:|--:|--:|
| With 1 | 2,146 | 320 | 419 |
| With 1 and 2 | 1,917 | 631 | 1,798 |
| Also a first window of two writes (not kept) | 1,741 | 731 | 1,891 |
| With all three | 2,156 | 696 | 1,911 |
| **The same, but a refusal is no sign of overload** (final, with later code) | 2,248 | 619 | 1,152 |

| Simulated: 40 peers on one slow core, a group of 16. Successes a second, seeds 1 and 2 | With 1 | With all three |
|---|--:|--:|
| Lookups at 2 times the load, which is the capacity | 10.7, 11.4 | |
| At 10 times | 10.4, 9.9 | 10.7, 11.9 |
| At 30 times | 10.3, 14.8 | 8.0, 13.0 |
| Puts at 5 times the capacity of about 3.6 | 2.8, 2.4 | 3.3, 2.8 |
| At 10 times | 3.2, 3.4 | 3.8, 4.0 |
| Blobs at the former rate | 3.5, 3.6 | 6.0, 6.8 |

That table has a threshold of 50% for the third change. A model tester showed that members at 55%, as on calm rented machines, then never end the pauses: 351 of 480 reads failed after a stall.
With 80% and later code, the rows are 11.3 and 11.6; 9.8 and 10.8; 7.9 and 12.2; not run; 3.2 and 3.1; 4.7 and 5.9.

From 30 s after these overloads, the p99 of lookups was under 0.5 s. The third change also closes an [older bug](pause-after-a-stall.md): the wait for the processor cannot tell the end of an overload from its relief by the pauses, but the utilization can.
After stalls of 16 s, a client with a lossy link failed 398 reads with only the second change, and none with the third.

## What failed

| Variant | Result |
|---|---|
| No pings: only refusals or a load signal above 200 ms show an overload | Collapse. Saturated members drop requests silently, so the client sees neither |
| No pings, and a threshold of 100 ms | Good goodput, but the jitter of a home link reaches that signal (computed) |
| A success halves the pause | 5.8 lookups a second at 30 times the load |
| Refusals count as an overload | Groups whose uplinks are the limit stood idle during the pauses: 90 writes instead of 109 |
| Every retry precedes newer reads | 82 reads a second instead of 126, because members refuse a read by its level, and so refuse it again. Only a read that lacks few votes goes first |

## Open

A group whose uplinks are saturated while 5 of its 16 members crash serves 8 to 17% of its lookups in the worst 20 s (eight seeds). After a mass resume on one slow core, 62 to 85% succeed in the first 30 s, and p99 is 0.3 s afterwards (four seeds).
`sustained_overload` was too slow to simulate on four cores. A shortened one served 51% of seven times the load until we stopped it after 40 s.

The write queue and the window are still two mechanisms: the first shares a client's uplink fairly between owners, and only the second reacts to congestion. The simulator charges a dropped request as much as a served one, so its queues reach 20 s.
