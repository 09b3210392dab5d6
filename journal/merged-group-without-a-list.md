# N46: a merged group has no candidate list (open)

**Found by** a model tester on real processes: after a crash of the supervisor during merges, 5 of 20 merged groups kept a dead member.

**Cause.** The merged configuration takes the higher list number of its halves, and the members of the lower half. If the upper half had the newer list, they reject their own as outdated.

**No fix was tried.** The tester suggests keeping the lower half's number, or fetching the upper half's list with its records.

**Tests.** `TestKnownBugMergedGroupReplacesNoMemberWithoutTheSupervisor` shows it, and that the next list ends it. `TestMergedGroupReplacesAMemberFromTheListOfItsLowerHalf` is its control, with the two lists in the other order.
