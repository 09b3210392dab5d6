# Redundant requests on a busy processor

## Problem

Certified reads collapsed under a processor overload that only degraded quorum reads. The test is `cmd/pollen-testnet/testdata/overload.toml`:
40 peers on one core, at 2.5 times the load while 10% crash. In one run, 1,467 lookups sent 10,758 datagrams to servers and started 739 quorum reads,
and up to five collectors ran rounds at once. A hedge can avoid a full uplink, but on a full processor it only lengthens the queue.

Figures are simulated unless they say otherwise. The simulator charges no time for signatures.

## First experiments

Successful lookups in %, seeds 1 to 5, `--peers-per-core 100 --cpu-slowdown 25.9`. The changes apply while the local processor is busy.

| Variant | Lookups |
|---|--:|
| Unchanged (four results) | 44, 7, 33, 46 |
| Quorum reads | 92, 97, 79, 78, 94 |
| Later hedges to servers and witnesses; no retransmission to witnesses | 62, 44, 100, 58, 55 |
| No fallback | 64, 35, 58, 75, 57 |
| Both | 100, 72, 100, 95, 78 |
| Both, a deferred time check, fewer witnesses and only three busy servers | 100, 75, 78, 96, 74 |
| Hedges later by 32 times the processor delay; no fallback above 75 ms; no retransmission | 100, 58, 81, 98, 66 |
| The same with 8 times | 68, 54, 73, 75, 65 |
| With 32 times and retransmissions | 70, 30, 61, 69, 82 |
| With 32 times and a last-resort fallback each second | 100, 52, 67, 95, 46 |

## The rule

The *retry delay* is 32 times the local wait for the processor beyond 25 ms, and at most 3 s. Retransmissions, further servers and witnesses, and standby
collectors wait for it. While it is positive, a reader asks no spare witnesses, and falls back only as a last resort in a lapse. Uplink queues do not raise it.

The next tables have the mean of the successful lookups at a slowdown of 26.15. Differences under about 5 points are noise.

| Cumulative change, 8 seeds | % |
|---|--:|
| None | 29 |
| Hedges, retransmissions and fallbacks wait | 84 |
| Standbys wait (alone: 33) | 79 |
| Then either no spare witnesses, | 91 |
| or the next server after a refusal waits too, | 93 |
| or servers refuse three times later (rejected) | 75 |

| One change to a nearly final rule, 12 or 16 seeds | Before | After |
|---|--:|--:|
| Retransmissions do not wait | 96 | 87 |
| Standbys do not wait | 96 | 94 |
| Further witnesses do not wait | 96 | 94 |
| The time check waits for an answer | 96 | 87 |
| Fallbacks wait a quarter as long | 96 | 91 |
| The measured delay decays within a second | 95 | 85 |
| A last-resort fallback after timeouts and refusals too | 97 | 94 |
| A factor of 16 | 98 | 97 |

The chosen rule has 98%, and 15 of 16 seeds meet all limits. The other misses the p99 of the last 30 s, which two slow lookups decide, so the test is fragile.
Ending reads early on a busy processor (3c80ec3) lowers the mean to 95%. Quorum reads have 88% with the rule and 86% without.

The last resort stays, because a peer whose processor other programs keep busy could otherwise not read during a lapse. Wrong guesses: that a signal which forgets
quickly would shorten the tail, and that late hedges would hurt a moderately loaded core. With packet loss, silent colluders and a slowdown of 18, 0.9% of the lookups took over 2 s, against 3.5%.

## Larger scenarios

These have 20 records per peer, a third of their duration, and 50 peers on each core. Cells have seeds 1 and 2.

| | Without the rule | With it |
|---|--:|--:|
| `load_steps`, 250 peers, slowdown 4: lookups; writes, % | 88; 77 (seed 1) | 92, 95; 86, 86 |
| `congested_uplinks`, 256 peers, slowdown 3: unaffected p99, ms | 1,060, 2,990 | 1,240, 1,540 |
| The same: lookups of affected clients, % | 98.4, 99.4 | 98.7, 99.9 |

When 15% of 150 peers resume after 90 s, at a slowdown of 8, 26% of the run's lookups succeeded before (seed 1). With the rule and other fixes to lapses and evictions, four seeds had 64, 95, 93 and 96%.
The calls of a login still timed out, with timeouts that dated from before its receive queue grew. Reading the signal again at the expiry gave 89, 97, 96 and 91%.
That is within the noise, but the timeouts of a failed read fell from about 1 to 0.2. **A login on a full core still loses lookups.**
