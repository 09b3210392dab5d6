# Five campaign seeds failed after the redesign of writes and resets

At f1528a74, none of 5,868 seeds from 2000001 failed. At e5c99d96, five of 7,974 from 3000001 did. None reported a lost write or a wrong answer. We suspected the changes between the two commits,
but all causes that we found are older. The seeds reproduce only up to cad29df1.

| Seed | Finding | Cause | Change | Test |
|---|---|---|---|---|
| 3007560 | A recovery has 5 members after a full group of 7 | A group of 5 had decided a successor of 7, and stalled. Its plan gave the only two candidates to vacancies, and had none left to grow | The plan takes the missing slots from that successor, whether their members run or not. It still needs a running quorum of the larger size | `TestRecoveryKeepsTheSlotsOfAFullSuccessor` |
| 3004220, 3006750 | A reset never finishes: "no group was found" | A colluder alone held a decision, and described it without its predecessors. The loader asked only the successor's members for them, which had never heard of it. So one colluder could force `--accept-rollback` | The loader looks the predecessors up among the configurations that it has met | `TestColludersThatOmitThePredecessorOfASuccessorBlockNoReset` |
| 3003318 | A reset never finishes | The committed group of an abandoned reset had lost three of four members. The command cannot tell whether it has opened, and rightly demands `--accept-rollback`. The campaign's operator ignored loading groups | The operator passes the flag, and no loss is excused for it | `TestCommittedGroupThatIsLostNeedsARollbackWhichLosesNothing` |
| 3001682 | `11*` stays unavailable: the loader loads and commits a new group, which never opens | **Unknown.** The seed passes at e5c99d96 and at three commits before it, alone and among its neighbours. Its trace differs from the reported one before the first reset | None | None |

The reports of 3003318 and 3004220 also name other epochs than our runs, while that of 3006750 matches. Two runs of one seed on our machine were identical, so the reported campaign probably ran another build.

A merge that only colluders know can still lack its other half, if that lies outside the reset. The loader then widens the reset, and meets that half in the next round.

## The production promise check failed too

Its first run with all 11 faults, at e5c99d96, healed after nine. In the tenth, which follows the restore of the whole network, the last range lost 26 members in a supervisor outage and stayed at 38 votes.

We first suspected the name of the restored supervisor's store. The cause was that the new groups had no candidate list. A restored supervisor samples them six minutes after its first registration, but signed lists only
five minutes after it knew a group. The crash fell between the two, the restart began the wait again, and 38 survivors without candidates are no quorum of any successor.

The sample for a reset of all keys now ends that wait: a registry that is trusted with whole groups can be trusted with their lists. `TestLastRangeThatStallsJustAfterARestoreIsRecoveredOnceTheSupervisorReturns` shows the failure in 0.7 s of real time.
