# Wake-ups: what a datagram costs

## Problem

With 2,000 peer processes on 32 virtual cores, the machine made 540,000 context switches a second for about 80,000
datagram events. A profile showed no hot function in Pollen: the time was in the scheduler, in waking idle cores, and in
the Go runtime's monitor thread. That thread sleeps while a process is idle, is woken by the first ordinary system call,
and then polls every 20 µs until it sees the process idle again. A peer is idle before almost every datagram.

## Options

| Option | Result |
|---|---|
| `net.UDPConn` as it is | 157,000 context switches a second, 53% busy |
| Non-blocking `recvfrom` and `sendto` as raw system calls inside `syscall.RawConn` | 89,000 to 101,000 a second, 27% to 34% busy on machines without stolen time (47% to 55% on three with 7% to 11% stolen) |

Method: 640 real processes under normal load on 8-core virtual machines, one 5 s `vmstat` sample each, one machine with
the old build and seven with the new. It is not an alternating comparison, and machines differ. A later pair of whole
runs of one scenario gave a median of 1.00% against 0.63% of a core per process.

We kept the raw calls, on Linux only. Other systems use `net.UDPConn`.

## What is left

A process still uses about 0.5% of a core at 20 datagrams a second, over twice the estimate for a bare echo. The link
emulation wakes the receiver twice for each datagram, once to queue it and once when it is due. In a profile, 35% was in
system calls, 10% in first touches of heap pages and 10% in the monitor thread, which pipes and fsync still wake. At this
cost 2,000 processes need about 11 cores, and 50 processes need a quarter of a fast core before any storm.
