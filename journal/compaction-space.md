# Compaction filled the disk (U33)

**Found by** a model tester of storage. A member with 2.5 times its 12.3 MB of records ran out of space in its first compaction, and stayed so after a restart.

**Cause.** A compaction starts at 1.5 times the live size, and copied everything before it freed anything. With frame headers and concurrent writes, that exceeds 2.5.

**Fix.** It runs in passes over an eighth of the log, at least 2 MiB, and moves the log's start after each. The first pass covers all gaps, since the checksum that
acknowledges them covers the frames before them. Reading the log in order would save the walks of the index, but a gap or new damage in an obsolete frame would hide the live frames after it.

**Tests.** `TestCompactionNeedsLessThanTwiceTheStoredBytes` and `TestEveryStepOfACompactionKeepsDamageAcknowledged` in `internal/store`.

**Cost.** About eight walks of the index for each compaction instead of one.

**What remains.** Freeing space takes a commit. So a disk that is completely full, through other programs, through more records than it holds, or through a compaction of an
earlier release, needs some space from its user. Meanwhile the peer gives up its slots, and its health check fails.
