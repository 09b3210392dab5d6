# A backup from just before a rollback to 770dcd6 passed as the original

**Found by** a model tester of the operator's tools. It stopped this release, took a backup, ran 770dcd6, restored the backup and started this release. With two of four members restored, reads returned replaced values.

**Cause.** 770dcd6 does not rename the [marker](restore-detection-marker.md), so the marker matched the restored log again. `rsync` and `cp -a` keep its inode, and a current marker overrules the change times.

**Fix.** The fingerprint also has the birth time of the header, which every tool that replaces files changes. `TestBackupFromBeforeARollbackIsDetected` fails without that, and the tester's script passes with `rsync -a --delete`.

**Second fix.** `cp -a` and `rsync --inplace` overwrite the files, and leave the names, inodes, contents and times that `chown -R` leaves. Counting both as a copy would cost every peer whose start script runs `chown -R` its identity at each start.
770dcd6 creates, renames and removes no file in the store, but it creates `lock` beside it. So this release locks `daemon.lock`, and a `lock` that it finds means that the marker proves nothing: the rules of 770dcd6 decide, and the file is removed
once the result is durable. `rsync --inplace --delete` removes that file, but skips the unchanged marker, which `chown -R` does not. So a backdated header that has changed over 2 s after the marker has the same effect.
`TestBackupFromBeforeARollbackIsDetectedIfItOverwritesTheFiles` and `TestBackupFromBeforeARollbackIsDetectedIfItOverwritesChangedFiles` fail without the two rules, and the tester's script passes with both tools.

**Third fix.** `rsync --inplace --delete` and then `chown -R` leave in the store exactly what `chown -R` alone leaves on the stopped original. Another model tester reached that state with `-I`, or without `-t`, which rewrite the marker too.
We held that no rule separates them, but had looked only at the store. A peer of 770dcd6 deletes each file in `sequences-*/` whose number the clock has passed. So a peer keeps one with the number 0, and records its birth time in the log
(`internal/daemon/sentinel.go`). A restore from before the rollback has to create that file again, and another birth time marks the store as restored. A missing file proves nothing, and is created again.
`TestBackupFromBeforeARollbackIsDetectedIfItDeletesTheLockFile` has those variants, and fails without that. The tester's script detects all its seven restores, and keeps the identity of the eighth peer.
The next model tester killed a peer before the lazy commit of that time, so it is synced at once (`TestBirthTimeOfANewSentinelSurvivesAnEarlyCrash`, which failed before).

**What remains.** A supervisor of 770dcd6 deletes and replaces no file, so for its directory the two states are equal (`TestBackupFromBeforeARollbackIsDetectedAfterAChangeOfOwner`, expected to fail).
Counting both as a copy would make each `chown -R` a restore. Deleting the marker before a rollback closes that gap, and the changelog says so.

**Cost.** The lock file has a new name, and a peer has one more empty file. Replacing only `sequences-*/` by a copy costs a peer its identity.
