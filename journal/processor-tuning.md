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
