# Scenario runs that the manual no longer shows

All had 2,000 real processes and seed 1. "Shared" is one 32-core machine that ran two networks at once. The others had 5 machines of 6 to 8 cores, whose speed differs by up to a factor of 2.
[Growth](growth.md), [restart](restart.md) and [load shedding](load-shedding.md) have their own runs.

| Scenario | Commit | Result |
|---|---|---|
| `storm_instant` | c7b5865, shared | p99 2,330 ms from 30 s after the loss, with one recovery |
| | 1f50d0f | Passed, with no recovery. So the earlier miss depended on the draw or the machine |
| `storm_gradual`, and without the supervisor | 577291d | Worst p99 364 and 329 ms; upload ratios 3.4 and 2.3 |
| `partition_30_70`, and one-way | c7b5865, shared | 4 and 14 late lookups |
| `partition_30_70_one_way` | 1f50d0f | Passed |
| `partition_30_70` | 4abc00a | Passed, on the machines that later had 1 late lookup at 1b03613 |
| `full_restart` | An unmerged build | 2 late lookups, and 1,353 that ended at their deadline outside the event loop. The passing run had twice the cores |
| `hot_key` | 431ed84, shared | p99 7,240 ms |
| | 1f50d0f | p99 6,360 ms, so the shared machine was not the cause |
| `hot_key_nat` | An unmerged build | p99 2,140 ms. The passing run had twice the cores, and 550 ms between a client's reads |
| `one_time_readers` | b1fbb22 | 1.2% of the new processes failed, on machines that were 72 to 91% busy. The later run had twice the cores and later tuning |
| `request_flood` | Shared, then 238458f and 431ed84 alone | p99 4,960, 274 and 268 ms |
| `all_strategies` | c7b5865, shared | Write p99 5.2 s; 665 ms at 5ef6efe on its own machines |

Our wrong guess was that 40 cores are enough for every scenario. A crowd, a surge and a restart of all processes need about 80, and a run with fewer measures the machines.

The simulated 8-hour outage, with 256 peers, had no failed lookup and 39% unsaved writes at e7d3b90, and 7 and 55% at ed469f7. We did not look for the cause of the difference.
