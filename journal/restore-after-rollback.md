# A backup from just before a rollback to 770dcd6 passed as the original

**Found by** a model tester of the operator's tools. It stopped this release, took a backup, ran 770dcd6, restored the backup and started this release. With two of four members restored, reads returned replaced values.

**Cause.** 770dcd6 does not rename the [marker](restore-detection-marker.md), so the marker matched the restored log again. `rsync` and `cp -a` keep its inode, and a current marker overrules the change times.

**Fix.** The fingerprint also has the birth time of the header, which every tool that replaces files changes. `TestBackupFromBeforeARollbackIsDetected` fails without that, and the tester's script passes with `rsync -a --delete`.

**What remains.** `cp -a` and `rsync --inplace` overwrite the files, and leave exactly the names, inodes, contents and times that `chown -R` leaves. 770dcd6 creates, renames and removes no file in the store on which evidence could rest.
Counting both as a copy would cost every peer whose start script runs `chown -R` its identity at each start. Outside the store, 770dcd6 creates `lock` if that is missing, so a new name for
this release's lock file would reveal its run. That was not built: scripts wait on `lock`, and `rsync --inplace --delete` removes it again. Deleting the marker before a rollback closes the gap, and the changelog says so.
`TestBackupFromBeforeARollbackIsDetectedIfItOverwritesTheFiles` is expected to fail.

**Cost.** None.
