# T12, T21: the campaign counts a shrunk group as an open bug

**Found by** a model that audited the tests, and then by two seeds. A group that a partition had shrunk beyond its fault limit counted as a broken assumption, although it is a listed bug.
Once nothing else excused a weakened group, two of the 200 seeds failed, each on one build. Neither had a partition in effect when its group shrank:

| Seed | Course |
|---|---|
| 111, at 61bbfec4 | A group of 7 with a colluder and an old disk loses three disks. Its recovery has only the four survivors, although spare peers run. `AssignRecoverySlots` drops the unfilled slots of a single group without waiting for a list |
| 70, on a build just before it | A group of 4 that was never full has a colluder, and loses a disk. Seven seconds after the faults, an ordinary epoch drops that slot, beside running spare peers |

**Cause.** Both are the listed bug: `GetMinSuccessorSize` lets a closed or never full group shrink, whatever keeps it from finding a candidate. The new fact is that no partition is needed. It stays open.

**Change.** `Findings.ShrunkGroup` has its own line in the summary, and its own limit of 1% and three seeds. Later violations in the range are attributed to it.
Beside the partition, it covers only a group that is not kept full, has dropped no more slots than its predecessor had erased members, and has no colluder beyond those of the lists. Every other weakened group is a failure.

**Tests.** The shrink beside peers on probation [is fixed](shrink-beside-probation.md). The monitor has `TestOnlyTheSlotsOfErasedMembersExplainAShrunkGroup` and `TestShortListExcusesOnlyTheLossOfPeers`.
