# Restores that were missed, and changes that were taken for one (K17, U11)

**Found by** the project's own records (K17), and model testers of the operator's tools and of forks (U11).

| Bug | How it showed | Cause |
|---|---|---|
| K17 | `chown -R` or `chmod -R` on half of a group stopped its range | The evidence was the lock file's change time |
| U11 | Seven of ten members, restored from the backup before the upgrade, gave old values | Format 1 has no fingerprint, and a store without one was an original |
| U11 | After `mv dir old; cp -a old dir`, a later `mv old dir` gave old values | Two directories had used one identity |

The earlier journal and the design review both held that `chmod` cannot be told from a restore in place, because the metadata are equal. They are, but the directory's
entries are not: a tool that overwrites files cannot undo a rename.

**Fix.** An empty marker file is renamed after each commit, so that its name is the synced end of the log (`internal/store/marker.go`). The log records its inode number and birth time.

| Restore | Evidence |
|---|---|
| Into a new directory, or with deletion of other files | The marker is another file |
| Over the existing files, even only the changed ones, with or without their times | The newer marker is still there, ahead of the log |

At first only the first rename of a process was synced, [which was wrong](marker-after-a-power-loss.md). A log that records no marker, or whose marker lags, is judged by the rules of 770dcd6, and
also counts as a copy if its header was not written after its creation, which finds copies of format 1. A rollback to 770dcd6 ignores the marker.

The renamed directory needs no detection: the copy takes a new identity, so the old one has merely been off.

A model tester broke the first version in three ways:

| Find | Cause | Fix |
|---|---|---|
| `rsync -a --delete` went unnoticed | Either of two fingerprints sufficed. The marker got its old inode number back, and the lock file was skipped | Where birth times exist, they alone decide |
| After a rollback, 770dcd6 took every backup for an original | We deleted its fingerprint | Both are recorded |
| After a rollback from a backup, a second upgrade cost every identity | The marker stayed ahead of the log | A marker is ignored if the files were replaced after its last rename, and the header was written over 2 s after that |

Their tests are `TestReusedInodeNumberOfTheMarkerHidesNoRestore`, `TestOriginalHasTheFingerprintOfThePreviousRelease` and `TestMarkerThatARollbackHasLeftIsIgnored`.

The next tester killed peers between the header's sync and the rename, and then ran `chown`. A marker that is one commit behind now counts (`TestChangeOfOwnerAfterAKillBeforeTheRenameKeepsTheOriginal`).

**Rejected.** Recording owner and mode misses a restore that is followed by `chown`, and still flags a `chown` to the same owner. Renaming only at each start misses backups of a running peer.

**Tests.** `TestChangesOfMetadataKeepTheOriginal`, `TestRestoredFilesAreDetectedUntilMarkedOriginal` and `TestBackupFromBeforeTheUpgradeIsDetected` in `internal/store`.
Seven real peers of 770dcd6 kept their identities through an upgrade, `chown -R`, `chmod -R`, a rollback and a second upgrade.

**Cost.** One rename for each commit. A commit of one record took 540, 546 and 566 µs, against 468, 537 and 550 µs at 770dcd6 (three alternating runs of 5,000 commits on an idle virtual machine).
A tool that copies a running peer may report a vanished file. A copy of a format 1 directory needs `accept-backup`. `chown` and `chmod` still count as a copy
on a file system without birth times, after a power loss, and between the last run of an earlier release and the first of this one.
