# Restored spares joined an abandoned configuration

**Found by** a model tester of the core. A network that had been moved once was restored without its key replacement. After the acceptance, with the supervisor down, later members returned,
and spares joined their abandoned configuration for a heartbeat, without the records that they had acknowledged there.

**Cause.** A configuration counted as new if its restore generation exceeded those of the peer's memberships in the backup. A spare has none, so the generation of the first move passed.

**Fix** (`mayHaveForgotten`). The generation must also be at most a day older than the restore, and no known route of the range may have a higher one.
The day is the tolerance for clocks in a restore. A stricter limit would make peers with a fast clock, or a late start, refuse slots in a recovery.

**Test.** `TestRestoredSparesJoinNoAbandonedGroupOfAMovedNetwork` has one case for each rule, and both fail without the fix. Its first version passed, because the spares' keys had not reached their disks before the backup.

**Cost.** None measured. A spare that knows no route of the range, after two restores within a day and without the key replacement, can still join until its next search, within a heartbeat.
