# N34: a restore created a group below `min_group_size`

**Found** by a model that read the code (J3), and shown by a model tester on real processes: a group of 6 with `min_group_size = 10`.

**Cause.** The minimum applies once a group has reached it, and a supervisor that was restored from its keys knows no group.

**Fix.** The loader applies the minimum to each draft, with the size of the old groups or of the archive's. A lost group of unknown size counts as full.

**Cost.** A public network that never had 64 peers, and is discarded without an archive or a supervisor's store, must lower `min_group_size` first.

**Test.** `TestRestoreFromTheKeysKeepsMinGroupSize`.
