# One quorum read, one search, and rounds at the forwarder

## Problem

- Claims extended timeouts. A forwarder that sent empty batches held a read for 6 s, and a referral that claimed a long prefix outranked all honest ones.
- One retry budget served the whole client, so a login or one dead range exhausted it.
- A read cost about 100 datagrams at any load, and fixed timeouts added more exactly when queues were long.
- Ranking, hedging, searching and the read rule each existed twice.

The search, the call and the forwarder were rewritten together, because the tests of the old ones were a sufficient specification. Deleted
mechanisms came back one at a time where a test or a figure got worse. So the first tables compare whole builds, and only the last one single changes.

## Method

All figures are simulated with 256 peers and 5 records each, for seeds 2 / 3. The scenarios are shortened to 35 to 200 s and lack `corrupt_transfer`.
Logins are rare events that decide the overall p99, so it moves by 100 ms between similar builds. "Single" excludes them.
The uplink queues and the agreement changed during this work, so the last column includes their effect.

| | Before | The rewrite alone | After tuning |
|---|---|---|---|
| `peak_and_storm`, p99 in ms | 552 / 1,240 | 638 / 621 | 605 / 506 |
| Its datagrams per peer-second | 21.2 / 19.9 | 24.2 / 23.8 | 20.6 / 20.7 |
| `congested_uplinks`, lookups that succeed, % | 99.6 / 94.9 | 99.9 / 99.9 | 99.8 / 99.8 |
| Its p99 of unaffected clients, s | 2.6 / timeout | 2.7 / 2.1 | 2.5 / 2.0 |
| Its datagrams per peer-second | 63 / 94 | 61 / 62 | 55 / 53 |
| `login`, p99 of the logins in ms | 1,710 / 1,980 | 1,770 / 1,630 | 1,630 / 1,650 |
| `hot_key_nat`, p99 in ms | 1,770 / 1,450 | | 1,690 / 1,920 |

With 500 peers, `adversary/empty_batch.toml` now has a p99 of 494 ms and `false_queue.toml` one of 655 ms. Queue reports no longer exist, so that tactic
passes on one authentic vote of each batch instead. In `scale` with 1,024 groups, false referrals give 641 ms, and the usual strategies 695 ms.

`BenchmarkRing` with 4,096 groups shows the price of independent paths. Cells are p50 / p99 in ms, and datagrams.

| | Before | After |
|---|---|---|
| Route cached | 201 / 398, 100 | 207 / 402, 102 |
| Only fingers cached | 322 / 728, 127 | 339 / 670, 137 |
| New client | 404 / 873, 143 | 456 / 862, 150 |
| Login of 30 | 485 / 1,253, 127 | 496 / 973, 140 |
| The same with obsolete saved routes | 1,394 / 50,526, 206 | 699 / 1,245, 146 |
| Login of 200 on 1 Mbit/s, and its most NAT mappings | 1,253 / 2,537, 118; 479 | 1,285 / 2,455, 127; 590 |
| The same in a ring of one group | 1,357 / 2,257, 105 | 1,258 / 3,053, 61 |

## Overload

With `--peers-per-core 50 --cpu-slowdown 4`, all lookups succeed at 10 times the normal load, with a p99 of 1.6 s. At 20 times, 90 / 55% succeed,
which is still more than the whole load at 10 times. One client whose uplink allows 35 reads a second completes 34 at 20 times that rate; the old queue
completed 15 at twice the rate, because every read started just before its deadline.

## Single changes

"Slow" is `--cpu-slowdown 8` at 10 times the load with seed 3, as the share of lookups that succeed.

| Change | Effect | Kept |
|---|---|---|
| Rounds at the forwarder | At slowdown 4 and 10 times the load, p99 5.6 / 3.7 s to 1.6 / 1.6 s. 28 simultaneous readers cost 21 datagrams each instead of 97. No gain at the normal load, where a forwarder gets one read in 2 s | Yes |
| Rounds four instead of two load signals apart | At slowdown 8 and 5 times the load, 96.5 to 99.9% succeed, together with the new uplink queues | Yes |
| The first hedge goes to two forwarders | Single p99 453 / 525 to 425 / 441 ms, for 1 to 2% more datagrams | Yes |
| No probes under load | Slow: 19 to 30%. Busy members drop them silently | Yes |
| No search while the route has had a recent quorum | Slow: requests and discoveries of searches fell from 18% of the datagrams to 3 to 5% | Yes |
| A key is hot at 100 instead of 40 reads a second | Slow: 27 to 83%, and no change with seed 2 or in `hot_key_nat`. Aggregators cost more datagrams than rounds | Yes |
| Under load, all clients prefer the same forwarders | Slow: 67 to 49%. I expected larger batches to win, but a forwarder gets only one process's share of its core | No |
| A read that joins a waiting round is never refused | Slow: no gain; the forwarder's own queue grows | No |
| 2 spare members instead of 4 | 2 to 3% fewer datagrams; single p99 577 / 514 to 666 / 549 ms | No |
| Half of the collection time until the first batch | No gain in `congested_uplinks` | No |
| No direct reads in groups without NAT | 49 instead of 99 reads a second when uplinks are the limit | Restored |
| No reaction to mostly silent members | 8 instead of 30 reads a second when processors are the limit | Restored |
| No limit of two queries to one member in a round | A paused write asked one dead member until its timeout | Restored |

Gone for good: queue reports, byte budgets, the client-wide retry budget, the search with proofs, and the client's own estimates of congestion.

## Turnover

New clients failed after every member of a group had left, because the bootstrap peer's finger was not due for 30 minutes, and peers with
equally old fingers confirmed it. Now only members confirm a route, and a failed search makes its peers refresh theirs. Refreshing a finger
whenever it is handed out would, by calculation, cost each monitor about two searches a second.
