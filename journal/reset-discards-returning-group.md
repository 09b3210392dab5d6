# N3: a discard destroyed a group that had returned

**Found** by a model tester on real processes. With a supervisor restored from its keys, all members of `1*` returned during the wait, were read, and were discarded with `0*`.

**Cause.** A range that turned out to hold exactly two groups was not partitioned again, so both got the worse outcome.

**Fix.** A transfer splits as soon as it learns of a narrower group, within the same reset. The tester's proposal, another round, would have cost another 330 s and an entry in the list, and a group that returns briefly would have been missed.

**The same mistake elsewhere.** The decision could be outdated when it took effect.
- An era was signed at the end of the round, which other ranges can delay by hours. The silent ranges are now asked again if any other has finished after them.
- Survivors that returned during the upload of a rollback were committed but not read, unless they raised the supply to the next level. The check now runs again before the commit.

**What failed.** In campaign seed 265 at 512b592a, a colluder alone knew a merge, and described it without its predecessors. A transfer of one half never meets the other, so it demanded a rollback. It now needs only the predecessor of its own half: `TestColludersThatOmitThePredecessorsOfAMergeBlockNoResetOfAHalf`.

**Cost.** The second check of a rollback first took 18 s, which brought a test of real processes to 111 of its 120 s. It now only pings, unless someone answers, and all probes run at once: 97 s, against 93 s before (one run each, on a busy machine).

**Tests.** `TestGroupThatReturnsToARestoredSupervisorIsNotDiscardedWithItsSibling`, `TestGroupThatReturnsWhileAnotherRangeLoadsIsNotDiscarded`, `TestSurvivorThatReturnsDuringTheLoadOfARollbackIsRead`, and three weak variants of `spec/reset_scope.pml`.
