# No lookup waits for a commit

**Problem.** 50 peers share one disk, whose commits can take 600 ms. We expected a step of the read to wait for `Store.Sync`. None does: votes come from the index, and values from the write buffer or the page cache.
So the read rule is unchanged. But the event loop itself could stop.

**Cause.** A peer has `GOMAXPROCS=1`. A goroutine in `fdatasync` keeps that processor until the runtime's monitor thread has woken twice. That thread sleeps for up to 10 ms in a busy process, and for 20 ms under the runner's timer slack.

**Measurement.** 50 real processes on one core, each with a store on ext4, one write and 30 timed reads a second. Each sync first sleeps 200 ms in a system call. The cells are the p99 of a read's delay in three runs.

| Timer slack | Ordinary system call | The call releases the processor first |
|---|--:|--:|
| 20 ms, as in the runner | 30.9–31.9 ms | 0.25–0.36 ms |
| 50 µs, the default | 0.21–0.33 ms | 0.23–0.32 ms |

The processor time is equal. So a mostly idle peer outside the runner gains nothing, and we did not measure a busy one.

| Option | Result |
|---|---|
| `runtime.entersyscallblock` around each sync, on Linux (chosen) | See above. It needs `go:linkname`, which the runtime supports for this function |
| A second processor | [Up to twice the processor time](wake-ups.md) |
| No timer slack in the runner | 18% more processor time in this test |

The first read after a write also updated the file's access time, which can wait for the journal of the file system. The store now sets `O_NOATIME`. That follows from the kernel's rules: our disk commits in 2 ms, and showed no difference.

**Left.** A value that has left the page cache is read on the event loop. A write or rename that waits for the journal still holds the processor for two wake-ups of the monitor.
