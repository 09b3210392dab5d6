# A list from another side of a partition shrank a group

**Found by** the campaign, with seeds 53915 and 54155. The first also fails at 6c8f93c.

**Symptom.** A group of 10 among 13 running peers gave up a slot, and then had more faulty members than it tolerated. In a scripted partition, it fell to 7.

**Cause.** The supervisor reached 6 or 8 peers and listed those, with that number as the size. A bridge, or the end of the partition, brought the list to the group. The listed peers and the [former candidates](isolated-supervisor-lists.md) failed its invitations,
so it shrank towards the size in the list. Unlike [a partition that hides all other peers](shrink-in-a-partition.md), this is visible: the list omits members that run.

**Fix.** A group keeps a slot for each peer that the supervisor has sampled, and for each further one that holds a filled slot. After a real decline, the sample holds every running member, so nothing changes.
The rule is part of the derivation, so all members agree on it. A veto of the proposal, which we considered, would also have stopped the replacements.

**A wrong test.** Our first script passed without the fix: the group replaced one of the supervisor's members, and that then reached too few to sign a list.

**Test.** `TestListFromAnotherSideOfAPartitionDoesNotShrinkTheGroup` fails without the fix. Both seeds pass with it.

**Cost.** If the list omits a running member, and a sampled peer has left since, a slot stays vacant until the next list.

**A regression**, found by a model tester on real processes: in that state, members of 770dcd6 derived another successor. A single group with three of them among seven decided nothing until its next list, although it served.
The rule applies only to a list with former candidates, which a group gets only if at most f members run that release (`TestOnlyAListWithFormerCandidatesKeepsASlotForAnOmittedMember`).
A group with more of them has no protection from such a list. One with fewer still waits for the next list if its other running members are no quorum.
