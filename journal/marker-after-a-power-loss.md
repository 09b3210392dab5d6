# A power loss hid a restore in place

**Found by** a model reviewer of tests. The fix of [K17](restore-detection-marker.md) had dropped two cases from the store's test of restores, and both failed. It was a regression from 770dcd6.

**How it showed.** A running peer is backed up. A power loss undoes all later renames of its marker, and the backup is copied over the existing files. The store opened as an original, without
commits that it had acknowledged. The reviewer undid the rename in a unit test; nobody cut the power of a real disk.

**Cause.** Only a process's first rename was synced. We had checked that a marker behind the log causes no false detection, but not that it can equal the end of a backup's log.

**Fix.** Each commit waits for the rename and for a sync of the directory, and is retried if either fails. That removes the special case of the first rename. The marker is then at most one commit
behind, so `chown` after a power loss keeps the identity too. On Windows no directory is synced, so the order is left to the file system; we could not test that.

**Test.** `TestRestoreInPlaceIsDetectedAfterAPowerLoss` failed in both cases without the sync.

**Cost.** A commit of one record takes 887 µs (867 to 915) instead of 614 (614 to 620): medians of three alternating runs of 5,000 commits on an idle virtual machine, at 777b9fc and its parent.
