# Three failures of the long checks are not traced

A model developer found them at 6d0f02f, with the campaign (seeds 40001 to 43000) and the production promise check. None has a fix or a scripted test yet. A seed's trace changes with any commit.

**Seeds 40575 and 40860** have since been traced: [a shrink in a partition](shrink-in-a-partition.md) and [the threshold of `ring recover`](operator-threshold-of-another-size.md).

**The production check with certified reads.** After all processes were killed and restarted, some keys were unavailable, also to quorum reads, until the check gave up 3 minutes later. It reported only
unavailability, and stopped before its audit. The run with quorum reads passed beside it. Each had six processors, and other tests shared the disk.
