# Tuning a peer for small machines

## Problem

50 peers saturate a slow core. A profile of 200 real peers had no hot function: of 4,700 µs per peer-second, the protocol code took 1,100, the scheduler 880, sending 530, allocation 360, the link emulator 340 and the collector 260.
Every wake-up finds cold caches. So the number of datagrams matters most, and then [the vote format](vote-format.md).

## Changes

Gains marked † are from an earlier experiment at fa62737, in which each of 400 real processes drew a variant every 10 s.

| Change | Its own gain, µs per peer-second | Kept |
|---|--:|---|
| Key agreement by an Edwards multiplication | 476 † | Yes |
| [A ballast for the collector](peer-memory.md) | About 100 | Yes |
| A lazy commit after 10 s instead of 1 s | 68 † | Yes. No acknowledgement depends on it, but a power loss takes more of what anti-entropy has fetched |
| A commit checks only the files that it continues, and the others every 10 s | Up to 76 with five segments; not timed alone | Yes. The cost grew with the range |
| Timers may wait an eighth of their delay | 81 † | No. Of 3.1 timer wake-ups a second, most are retransmissions and hedges, which set the p99. The others would save about 15 µs |
| Moving an entry of an LRU list once a minute | Under 49 † | No. A flood of strangers would then evict the active links |
| One sync for each commit | 159 † | No. It weakens the detection of damage and restores |
| The kernel delays emulated datagrams (`SO_TXTIME`), so that a peer wakes once | Up to 800, by calculation | Not built. Our kernel lacks the `fq` queue |

A wrong guess: fa62737 seemed to use 49% of a core without any load. Its report read `/proc/stat`. The figures here come from the clocks of the processes.

## A lookup

128 real peers on one core, without colluders, less the time of an idle ring. Vote keys are never cached, as in a large ring, but routes are.

| Build | ms of all peers for each lookup |
|---|--:|
| fa62737, one run | 17.6 |
| First shared rounds, no hold, one run | 16.1 |
| The same with the longest hold, two runs | 9.7; 12.0 |

3,200 real peers in 128 groups on a 32-core machine, alternating, on tmpfs, with colluders and without churn or writes. Each peer read 0.14 times a second. We measured 18 s of that, and then 6 s without load.

| | fa62737, two runs | 1862b93f, three runs |
|---|--:|--:|
| ms of all peers for each lookup | 70.5–71.1 | 36.6–39.9 |
| The same, less the time without load | 36.9–38.2 | 19.3–22.3 |
| Datagrams per peer-second | 43.9–44.9 | 21.5–24.8 |
| Lookups answered, % | 100 | 99.55–100 |
| p50; p99, ms | 420–486; 1,780–3,010 | 537–566; 2,180–4,600 |
| Memory with one slot; largest peer, MB | 7.9–8.0; 18.7–19.3 | 8.1–8.2; 21.2–22.9 |

**That is 0.53 of the time, against a target of 0.5, and the tail is worse.** It includes the directory and the shared rounds. The ring was a minute old, so both builds were still fetching routes, and fa62737 nearly
saturated the machine. A third run of it exceeded the time limit. The stores were almost empty, so the memory says nothing about a full ring.
