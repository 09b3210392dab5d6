# N12: a revoked device saved writes after overlapping changes

**Found by** a model tester on real peers: in about 4% of the aimed trials in which `AddDevice` overlapped `RevokeDevice`, the revoked laptop kept saving puts.

**Cause.** Both changes took the sequence after the highest, and the fence with the higher hash passed the other. The losing record was readable, and certified the laptop for the generation of its own revocation. Members compared only the generation.

**Fix.** Members apply `IsRevokedBy`, as readers do. And the fence of a control record never passes another of its sequence: the change takes the next one, and its fence always yields.

**What remains.** Fences are max-registers, so a member that receives the second fence by a transfer forgets the first, and both records can be sent. `spec/account_change.pml` has that variant as `MERGE_FENCES`.
The laptop is then still neither saved nor read. But a thief could sign the last sequence of the new generation, and colluders could spread that over a name. The next change ends this, which is normally the retry of the loser.
I considered certifying devices only in the [marked copy](unsaved-control-records.md). That closes it, but each process would then have to save that copy before its first put.
A second record after each revocation would close it too, and halve the 15,000 changes. The expected failure is `TestKnownBugColludersGiveARevocationTheGenerationOfAnInterruptedChange`.

**The retry (lead 4 of the tester, which another then showed on 64 real peers).** A change that had sent its record and lost could add a device again that someone had seen and revoked meanwhile, or the reverse. It now ends with an unknown outcome if a later generation can have undone it.

**Cost.** A change that meets another fence uses a further revision. An addition that has lost to a concurrent revocation of any device can end with an unknown outcome, and must be repeated.

**Tests.** `TestMembersRefuseADeviceThatTheControlRecordOfItsGenerationOmits`, `TestOverlappingChangesSendNoTwoControlRecordsOfOneGeneration` and `TestRetryOfAChangeUndoesNoLaterOne`, which all failed before.
My first version of the second swept 100 offsets between two real changes, and passed without the fix. The model fails with `WEAK_FENCE_ABOVE_EQUAL_SEQUENCE`.
