# Wake-ups: what a datagram costs

## Problem

With 2,000 peer processes on 32 virtual cores, the machine made 540,000 context switches a second for about 80,000
datagram events. A profile showed no hot function in Pollen: the time was in the scheduler, in waking idle cores, and in
the Go runtime's monitor thread. That thread sleeps while a process is idle, is woken by the first ordinary system call,
and then polls every 20 µs until it sees the process idle again. A peer is idle before almost every datagram.

## Raw system calls

| Option | Result |
|---|---|
| `net.UDPConn` as it is | 157,000 context switches a second, 53% busy |
| Non-blocking `recvfrom` and `sendto` as raw system calls inside `syscall.RawConn` | 89,000 to 101,000 a second, 27% to 34% busy on machines without stolen time (47% to 55% on three with 7% to 11% stolen) |

Method: 640 real processes under normal load on 8-core virtual machines, one 5 s `vmstat` sample each, one machine with
the old build and seven with the new. It is not an alternating comparison, and machines differ. A later pair of whole
runs of one scenario gave a median of 1.00% against 0.63% of a core per process.

We kept the raw calls, on Linux only. Other systems use `net.UDPConn`.

## Timers and scheduling

After that, a process of `reference.toml` still made about 120 context switches a second for 22 received datagrams. We
had counted two wake-ups for each datagram, one to queue it in the link emulation and one when it is due. The second was
up to four. The runtime's poller rounds its timeout down to milliseconds and then sleeps again, and the monitor thread
wakes at every runtime timer and sleeps once more before it parks. A timerfd is an ordinary descriptor to the runtime.

Real processes, 72 on one pinned core for each build, all builds at the same time, two 15 s samples. The host has 32
shared AMD EPYC cores and was busy.

| Build, cumulative | CPU per process, % of a core | Context switches a second |
|---|---|---|
| Start | 0.58, 0.54 | 126, 112 |
| timerfd in the event loop (and [faster signatures](signatures.md)) | 0.50, 0.40 | 100, 89 |
| timerfd in the link emulation, with arrival times rounded to a shared 4 ms tick | 0.36, 0.34 | 51, 50 |
| `SCHED_BATCH`, so that a woken receiver does not preempt the sender | 0.36, 0.28 | 47, 40 |

Only the first change is in the product. The other two make the emulation cheaper.

| Smaller change | Its own effect |
|---|---|
| Bulk datagrams leave every 30 ms instead of 10 | 48 to 44 switches a second in a storm, one pair of runs. CPU 0.51% against 0.53%: no measurable gain |
| One processor instead of two for `pollen peer` | 64 peers with a 2 s heartbeat: 0.19% against 0.47%, and 0.39% against 0.46% in a second pair; 26 and 38 switches against 55 and 52. Idle with production intervals: 0.019% against 0.020% |
| One timer for each call instead of a second heap; no allocation in socket calls; one lasting goroutine for posted callbacks | Not timed alone. The removed allocations and stack growth had about 3% of the samples |

## The preload

72 processes on one core save 3,600 records, which is 230,000 copies. All variants ran at the same time.

| Build, cumulative | Seconds |
|---|---|
| With batch verification | 41, 41 |
| The fragments of a write share one real datagram | 40, 40, 38 |
| Timer slack of 1 ms; 4 ms gave the same | 33, 33 |
| `GOGC=200`, rejected: 4 MB more for each process | 30 |

We expected signatures to dominate. They had 32% of the samples at the start and 20% afterwards; fsync has 17%. The
monitor thread had 14%, because it polls every 70 µs while its process is runnable, and the slack lengthens those sleeps.
Packing gained nothing measurable on loopback. It stays for runs on several machines, where a packet costs more; we did
not time it alone there. A later build with other protocol changes took 36 to 39 s.

## Result

`reference.toml` with 150 processes on three pinned cores, shortened to 60 s of steady load and a 300 s storm with
the supervisor down. The figures are the CPU time of all processes and the runner. Old (16fe696) and new (b59ede0) ran at
the same time and swapped cores in each round. The new build also has protocol changes: 35 instead of 49 datagrams a second.

| Round | Preload, core-seconds | Steady, % of a core per peer | Storm and after |
|---|---|---|---|
| 1 | 319 to 190 | 0.46 to 0.27 | 1.02 to 0.58 |
| 2 | 373 to 193 | 0.60 to 0.30 | 1.02 to 0.51 |
| 3 | 338 to 189 | 1.22 to 0.88 | 1.93 to 3.33; both runs failed |

In round 3, other jobs exhausted the host's memory, and fewer than 40% of the lookups succeeded with either build.

## What is left

The profile is flat, and cache misses are the probable cause. In a storm, waiting in the poller has 20% of the samples,
sending 13%, allocation 10%, signatures 8 to 10%, and the emulation's queue 11%. These options were rejected on paper:

| Option | Reason |
|---|---|
| The runner receives and delays all datagrams of its machine, so that a peer wakes once | About 15% less CPU, but the runner would need more than its fair share of a saturated core, and all traffic would wait for it |
| The sender holds a datagram until it is due | A vote is one datagram, so the second wake-up only moves to the sender |
| Peers poll their sockets on a tick | A tick that keeps 3 ms delays accurate is more frequent than the datagrams |
