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

## After the rebuilt core

`reports/scenarios/README.md` at c45f0dd7 has one run of each scenario. These are the others, all with seed 1, quorum reads and no wrong answer.

| Scenario | Commit | Setup | Result |
|---|---|---|---|
| `full_restart` | df27418 | 2,000 processes on 32 cores | **Failed**: 97 unanswered lookups. CPU 65%, and joins took 70 s instead of 19 |
| `partition_50_50` | df27418 | The same | **Failed**: 99 unanswered lookups. CPU 78% |
| `hot_key` | df27418 | The same | **Failed**: 2,793 unanswered lookups, and 29% failed. CPU 79% |
| `group_recovery` | 6b271f9 | 2,000 processes on one shared machine, load average 670 | **Failed**: 91 unanswered lookups, p99 of the other groups infinite, and the recovery took about two minutes |
| `all_strategies`, `request_flood`, `partition_30_70_one_way`, `hot_key` | 2f5e4dc | Simulated, 256 or 500 peers | Passed |
| `supervisor_restore` | 2f5e4dc | Simulated, 256 peers | **Failed** `min_reconfigurations`, which counts on 32 groups |
| `open_network_no_supervisor`, for 5 minutes | 2f5e4dc | Simulated, 256 peers; and 2,000 with 2 records each | **Failed** `min_reconfigurations`; see [Reviews](reviews.md) |

We guessed that 62 peers on a core would do. The repeated runs had both 42 peers on a core and the cheaper emulation of
ba598ae, so we cannot say what each contributed.

**An even partition takes over twice the processor time of a full restart:** 57% against 25%. Every group stalls on both sides and invites candidates, which copy its range: 14% of the datagrams were
bulk records. That probably causes the one unanswered lookup that remains in `partition_50_50`. Half of the groups are then recovered, and the colluders, who
are alive on both sides, gain slots: up to 13 in a group, and 14 in a simulation of the one-way case. A recovery from a bare majority tolerates 11. [Those copies are now deferred](partition-cost.md).

**`calm` changes epoch in bursts** with 128 simulated peers: 22.5 times in a group-hour against a target of 7, and 15 at a5153c1 with fewer records and lookups. [Short lists](short-lists.md) were the cause.

Simulating 2,000 peers with 20 records each takes 13 GB and 20 to 30 core-minutes. Five such runs exhausted a machine with 32 GB, and those were abandoned.
