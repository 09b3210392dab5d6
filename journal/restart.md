# Late lookups after a restart of every process

All runs are of `full_restart` with 2,000 real processes, one each. A lookup is late if it reports nothing within 10 s; the client gets 9 s of those.

| Build and machines | Late | Summary requests and replies | Datagrams per peer and second |
|---|--:|--:|--:|
| Before, one shared and saturated machine | 164 | | 44.5 |
| Before, five machines of its own | 4 | 2.9 million | 40.0 |
| Before, with diagnostics that cost CPU time | 1,489 | 4.9 million | 55.0 |
| No writes until a quorum has caught up; the busiest machine used 63% of its CPU even when calm, the median one 26% | 23 | 1.7 million | 35.5 |

## Causes

We suspected a late timer, fsync at start-up, and the runner's accounting. In the diagnostic run the runner's timers were at most 0.4 s late on the machine
that we read, and the processes themselves replied late. Single turns of the event loop took 0.4 s at the median of those over 0.25 s, and up to 10 s. The
sampled stacks were runnable, not blocked: the processors were saturated. The same code had no late lookup in `partition_30_70_one_way` on machines of its own.

**The restart saturates them.** In simulation, peers send 7 to 8 times the normal number of datagrams for 12 s. Most are the reads and writes that waited, their retries
and route searches; catch-up is about 15%.

**Catch-up fed on that.** The first members to catch up stored writes that could not be saved, each a different set. A later member then needed about 50 summary
requests for each of 64 sources instead of one, and success stayed near 0% for a minute. Members now refuse writes until a quorum has caught up. That changes nothing in
simulation, where all catch up within seconds.

**`Get` waited for the event loop**, to start the read and to cancel it, whatever its context's deadline. It now returns at the deadline.

## The test

Test processes called the lookup layer on the event loop. They now read through `Daemon.Get`, as `pollen.Client` does. A late loop therefore no longer counts as
unanswered; it appears among the report's errors as "context deadline exceeded". So that a stuck loop still fails a run, a process panics if its loop takes no turn
in the 60 s after such a lookup. The simulator still calls the lookup layer, and so finds a read that never ends.

The long turns remain, and writes still wait for the loop.
