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
