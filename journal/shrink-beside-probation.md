# A group shrank beside peers on probation (T5, T12)

**Found by** a model developer, in the [campaign](campaign-counts-shrunk-groups.md).

**Symptom.** Three of seven members crashed just after three further peers had started. The recovery left four slots, which tolerate one colluder instead of two. After two crashes, a list that was due left five.

**Cause.** Lists omit the peers in their minute of probation. The supervisor ordered a smaller successor although it knew them, and survivors keep a requested plan for 40 s.

**Fix** (`coordinator/shrink.go`).

- A sample that would let its group shrink is drawn again, with the peers on probation.
- The supervisor postpones the order of a smaller successor for up to 15 s while its list lacks registered peers, or a newer list is larger than the plan.
- Survivors sign again at once if a newer list enlarges their plan.

**What failed.** Ending the probation alone: the order came before the list. Postponing the order as well: the survivors repeated their plan until the supervisor gave in.

We had [kept the probation](loosened-tests.md) because a colluder can create identities. It can also create them a minute earlier, and a list below the group's size names every peer within the quota anyway.

**Cost.** In the first case, the order comes about 7 s later (virtual time). A shrinking recovery beside peers that no list can take waits the whole 15 s.

**Still open.** A partition that hides all spare peers [still shrinks](never-shrinking-groups.md) such a group. So does a loss while no supervisor can list them.

**Tests.** Both cases of `TestGroupDoesNotShrinkBesidePeersOnProbation` fail without the fix. `TestRestoredPeerTakesAVacantSlotWithinAMinute` was an expected failure, and now passes.

## The orderer is not always the signer

A model tester showed on real processes that the group still shrank to 4 with two, three or six supervisors, and after a restart of a single one.

**Cause.** Only a supervisor that knew the group's list postponed the order, and it ended the probation in its own registry alone.

**Fix.** A supervisor that ends the probation says so in its status for 15 s, and the others follow at their next poll. An orderer without a list of its own postpones during that time, and a restarted one signs a list from its saved leases.

**What failed.** A sample that was being drawn when the probation ended lacked the new peers, so it is drawn again. With shards, the second draw waits for three polls, or the list had 5 peers.

**Test.** `TestOrdererWithoutTheListDoesNotShrinkAGroupBesidePeersOnProbation` fails without the fix for 2, 3 and 6 supervisors, and for the restart with 2 of 6 seeds.
With it, 79 of the 80 runs of seeds 0 to 19 pass. With seed 9 and six supervisors, the list of seven is signed 2 s before the first request, but the survivors keep their plan of four until the orderer gives in.

## A deferred list is not used in a recovery

This is the cause of that failure.

**Cause.** A member that suspects several others defers a pushed list, so that the learners of the current one can finish (`deferList`). It accepts that list only when a handoff starts, and a stalled group starts none.
The member has acknowledged the list, so the supervisor does not send it again. The trace of seed 9:

| Time (s) | Event |
|---|---|
| 141.8 | The signer ends the probation. The orderer will postpone a shrink until 15 s after this, not after the first request |
| 144.8 | Three survivors defer the list of seven |
| 145.6 | The group stalls, and plans four members from the old list |
| 154.2 | The first survivor accepts the list. Members that lack candidates ask for one only at random |
| 157.5 | A majority has signed a plan of seven |
| 157.7 | The orderer's postponement has ended, and it orders the pending plan of four |

**Fix.** `checkStall` calls `m.manager.acceptList(m.deferredList)` once the group is stalled. The test above then passes with all of seeds 0 to 19, and the survivors in the new test request seven members with each of them.

**Test.** `TestSurvivorsPlanWithADeferredList` delivers a list between the suspicions and the stall, while no supervisor runs. Without the fix, the survivors request four members with all of seeds 0 to 19.

**Still open.** With six supervisors, a model tester saw the group shrink in 3 of 10 real runs with this fix, and in 4 of 8 without. No new list was signed before the order. The cause is not traced.
