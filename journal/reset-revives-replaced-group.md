# N4: a reset without flags revived a replaced group

**Found** by a model tester on real processes. Site A was restored on site B. Later B and the supervisor failed, and A returned. `ring reset '*'` loaded A's records, and printed "no saved write is lost".

**Cause.** A quorum of sealed members counted as complete, because an opened successor would have committed there. With `--members-gone` it has not.

**Fix.** Before a loader opens a group without a quorum of commits, it appends an entry without ranges to the signed list, and has the supervisors store it. A later loader must find a configuration of that reset, or of a later one that has opened. Otherwise the old group is a source only for a rollback, and the survey refuses before it signs. For its own resets, a loader's saved state shows which groups it has opened.

| Option | Verdict |
|---|---|
| Distrust every group from before any earlier reset | Each rerun without its state would need `--accept-rollback` |
| Sign `--members-gone` into the reset | The same for every run with that flag that is killed during its 330 s wait, when nothing can have opened |
| A second reset with such a field, once the supply is known | It reads the members again, and loses those that ran only briefly |
| An entry that invalidates nothing, just before the opening | Chosen |

**Cost.** 38 bytes of the list for each such reset, so it holds about 500 repairs or rollbacks, or 330 discards, and still 950 complete resets.

**Earlier releases** marked nothing, so each of their resets counts as marked. A bit above the number tells them apart, and leaves their signatures valid. If such a reset is unfinished and has lost its saved state, the rerun needs `--accept-rollback`.

**Tests.** `TestGroupThatARestoreHasReplacedIsNoCompleteSource`, `TestResetFromAGroupThatARestoreHasReplacedIsARollback`, `TestOnlyMarkedAndEarlierResetsMayHaveForcedAGroupOpen`, and `WEAK_FORCED_OPEN_UNMARKED` in `spec/reset_overlap.pml`.
