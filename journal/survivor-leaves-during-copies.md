# One departure stopped the copies of a minority recovery

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** After `ring recover --promises 22`, one survivor exited while the newcomers copied. The range stayed unavailable, and only `reopen`, which discards it, helped.

**Cause.** A newcomer had to merge all 22 sources, or 22 ready members. The other 21 survivors had merged everything within seconds, but were one too few to count.

**Fix.** Such a recovery tolerates only s − 22 faulty members of the old group. So a newcomer is also ready once it has merged more than half of s ready survivors, and has waited a moment for the others.
Newcomers do not count there, because any 21 of them may collude (`LATE` in `spec/threshold.pml`). Recoveries from a majority keep their rule.

**Rejected.** s − 21 ready survivors would suffice within the assumption. For 22 promises that is one, so a single colluder could hand out an empty range. Most groups have one.

**Tests.** `TestCopiesOfAMinorityRecoveryEndAlthoughSurvivorsLeave` and `TestHalfOfTheSurvivorsOfAMinorityRecoveryVouchForNoCopy` both fail without the fix. The tester's script serves 13 s after the exit.

**Limits.** Reads stop until enough newcomers have replaced the leavers' complete votes. A survivor that leaves in the seconds before the others have merged it may hold the only copy of a write, so the range waits for it.
