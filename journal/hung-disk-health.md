# A hung disk was reported as healthy (U45)

**Found by** model testers of storage and of field conditions. With every `fdatasync` blocked, a peer gave up its slots after a minute, but `/health/live` stayed 200 and `pollen_storage_failing` 0. So did the supervisor's.

**Cause.** Both read only the error of the last commit, and a commit that hangs has none.

**Fix.** `FileDisk.CheckProgress` fails once a commit has run for a minute, and the daemon's store error includes it. It is in the disk and not in the group's monitor, which the supervisor lacks.

**Test.** `TestCommitThatHangsIsReported` in `internal/store`. Both testers' scripts get 503 and 1.

**Cost.** None.
