# Three failures of the long checks are not traced

A model developer found them at 6d0f02f, with the campaign (seeds 40001 to 43000) and the production promise check. None has a fix or a scripted test yet. A seed's trace changes with any commit.

**Seed 40575.** Ten peers hold four groups of 7, with two colluders. During a divided group, a pause and an erased disk, the supervisor counted 6 peers, and one group shrank to 6 slots, which tolerate one colluder.
The campaign reports that as a weakened group, because more peers ran. The group may be unable to tell such peers from departed ones; see [short lists](isolated-supervisor-lists.md).

**Seed 40860.** A group of 5 with two colluders grew to 7 after several disks were erased or restored. Only one member of the successor accepted writes, and three signed a recovery that needed four.
It had not converged 10 minutes after the faults. It may be a state of [K4](successor-without-majority.md) that the campaign does not recognize.

**The production check with certified reads.** After all processes were killed and restarted, some keys were unavailable, also to quorum reads, until the check gave up 3 minutes later. It reported only
unavailability, and stopped before its audit. The run with quorum reads passed beside it. Each had six processors, and other tests shared the disk.
