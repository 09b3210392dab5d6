# A congestion window for reads

## Problem

With 500 real processes on 8 cores, `load_steps` (a quarter of its duration) kept 43% of its peak goodput at 20 times the load,
and 50% with certified reads. Members refused work, but no client slowed down, so refusals, hedges and retries took the processor.
In a simulated `client_steps` with certified reads, goodput fell to 8%: the reader ran 256 reads at once and started the
others in order of arrival.

Wrong guess: that a simulation shows the first fault. Without processor time it met the goodput limit.

## Options

125 real processes on 2 cores, at 7, 10 and 20 times the load for 90 s in all. Each row is one run of seed 1. Rows with the
same kind of read ran side by side on one machine.

| Reads | Variant | Worst goodput share | Lookups succeed | Writes saved |
|---|---|--:|--:|--:|
| Quorum | Fixed windows; a retry needs a permit | 0.52 | 70% | 29% |
| | **Halve after two refusals or a failed round, add 1 for a success (chosen)** | 0.94 | 92% | 75% |
| | Also halve whenever the load signal exceeds 150 ms | 0.92 | 79% | 60% |
| | Halve after one refusal, add 1/4, and forwarders refuse by the load signal | 0.94 | 75% | 63% |
| Certified | The chosen rule | 0.92 | 96% | 88% |
| | Also halve by the load signal | 0.94 | 84% | 59% |

The stricter rules keep a high share only of a lower peak. A rule by delay would also stop a client behind a household's constant queue.

The certified runs here and in `reports/overload.md` at c45f0dd7 had no rate limit on fallbacks. That was wrong: fast members
leave the window open, so 2,000 reads fell back at once in `TestReadsFallBackToAQuorumUntilCertificatesReturn`. The limit stays.

## The queue itself costs time

One real client at 6,000 lookups a second held about 60,000 of them until their timeout. Its one thread spent more time on timers and garbage collection than on replies. The simulator,
which charges little for either, passed. Now a read that has waited a quarter of its timeout is rejected if over 1,024 are ahead of it, and if they would take longer than its whole timeout.
A fixed limit would also reject large batches that can finish.

| `client_steps`, 250 real processes on 4 cores, 20 records per peer, one run each | Worst goodput share | Lookups without a result in time |
|---|--:|--:|
| Before; simulations shared the cores | 0.46 | 173,199 |
| Before; free cores, and only 40 s of the highest rate | | 2,162 |
| **After**; free cores | 0.96 | 0 |

At that size and with the [retry delay](retry-delay.md) (0114c99), two other real runs passed. In `load_steps` every lookup succeeded, so it was no overload; p99 was 388 ms 30 s after it.
In `restart_in_storm` 99.98% succeeded, with a p99 of 0.9 and 1.6 s in the windows after the restarts.

## One saturated core

256 peers on one core, of which 30% are suspended for 40 s, **still fail**. With the variant that halves by the load signal, all quorum
lookups succeeded again about 200 s after the peers resumed, against 140 s without a window (one run each, on different machines).
The chosen rule was not run. A new window is fully open, so it cannot slow 77 simultaneous logins.

Calm load takes 75% of that core with quorum reads and 79% with certified reads, the scenario runner included. The profile of the
latter is flat: system calls 16 points, the Go scheduler 11, BLS signing 7, allocation 6, BLS verification 5. These overlap.
