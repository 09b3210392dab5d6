# What the runner's figures left out

Three figures of `pollen-testnet run` were to guide the work on one-core machines, and none was fit for it.

## The garbage collector

`pollen peer` set `GOGC` to 50 and `pollen supervisor` to 200, but the runner's children kept the default of 100. An earlier profile gave
367 µs of collection per peer-second at 50 and 169 at 100, with 10.3 and 12.4 MB. So every real run before 59dfb2d shows about 5% too little
CPU time and a fifth too much memory. Both programs now call the same two functions of `daemon`, and the report names the setting.
The runner's `GOMAXPROCS=1` for peers went too, because it would have hidden a change of the product's own value.

## The processor

The machine's figure was the busy share of `/proc/stat`. In earlier runs it showed 98% where `getrusage` gave 70%, and 46% for 65%.
The guess was aliasing: the kernel samples busy time every 4 ms, and the emulator delivers datagrams every 4 ms.

To test that, one process on one core of a virtual machine spun for 2 ms of every 4 ms, at eight phases, for 2 or 3 s each. There were two passes.

| Phases, ms | Stolen, % | `getrusage`, % | Busy share of `/proc/stat`, % | Elapsed minus idle time, % |
|---|--:|--:|--:|--:|
| 0 to 1.5 | 0–6 | 43–48 | **15–29** | 36–57 |
| 2 to 3.5, both passes | 0–1 | 47–48 | **66–69** | 48–56 |
| 0 to 1.5, while the host was busy | 19–31 | 32–37 | 29–48 | 47–60 |

The guess holds: the tick finds the process never or always. The idle time is measured and not sampled, so it has no such bias, though it is noisy over
seconds. The last row shows a second effect: `getrusage` omits what the hypervisor withholds, so a saturated machine can show 70%.

| Option | Verdict |
|---|---|
| A delivery tick that is no multiple of the kernel's | Not built: it depends on the kernel's configuration, and changes the emulation |
| `getrusage` in each status reply | Not built: a killed process loses its time since the last poll, and a saturated one answers late |
| The runner reads the CPU clock of each child, and adds the usage of those that it reaps | `cpu_percent` |
| Elapsed minus idle time | `busy_percent`, beside it |

Both are now relative to the cores on which the runner may run. The old figure covered all cores, also under `taskset`.
With 100 real peers on one core and tmpfs for 70 s, the report gave 52.3% and 54.7% busy. A separate script that summed `/proc/PID/stat` gave 52.3%,
and the old formula 55.8% for that core. So the old figure was not always wrong: that depends on the phase of the start time.

## Datagrams by cause

The report had the message types of the whole run only, so a storm's worst minute could not be explained. Each row of the timeline now has eight causes.
Their table of types reproduces the split of the run with 13,000 peers from its report: 22.2 reads and votes, 6.4 copies, 3.5 routing, 3.1 relays, 2.2 writes,
2.0 pings and 1.9 summaries. A test fails if a new type outside the membership protocol has no cause, because it would otherwise look like a saving of reads.

The causes count what the transport sends, and the mean upload what the link carries, which includes the extra segments of TCP.
In the run above, the causes added up to 98.8% and 99.3% of the datagrams of the two rows, and to over 99.9% of the bytes.
In the worst minute of a simulated storm they reached 95%. We attribute the rest to TCP, but did not trace it.
The votes on writes count as reads, and the pushes of anti-entropy as writes, because they have the same types.

## What the runner's peers still get

Wake-ups at shared 4 ms ticks, the batch scheduling policy, 20 ms of timer slack and code in huge pages all save CPU time. They pay for
the emulator, which real peers do not run. On several machines, `GOGC` is 400 during the preload, which is not measured.
