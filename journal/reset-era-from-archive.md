# N2: an archive's era discarded running ranges

**Found** by a model tester on real processes. An export of a directory without a membership has one range, in the highest era of its records. A restore signed that era for every range that it overlapped, without `--discard-records`.

**Cause.** The survey took the maximum of the list's, the group's and the archive's eras, before any member had been asked.

**Fix.** The first round never takes an era from an archive. An archived range without a group is a source for a part only if it has a record there that is valid. One with a group can show an era that the list lacks, as after a reopening by an earlier release. The loader adopts that in a second round, for that range alone, after the checks of a rollback.

Cutting the gaps in the export, as the tester proposed, would have left the archives that already exist dangerous.

**Cost.** A restore into an era that the list lacks waits twice for missing members.

**Tests.** `TestEraOfAnArchiveDiscardsNoRange`, and `WEAK_ERA_FROM_ARCHIVE` in `spec/reset_scope.pml`. `TestArchiveOfAGroupRestoresAnEraThatTheListLacks` guards what worked before.
