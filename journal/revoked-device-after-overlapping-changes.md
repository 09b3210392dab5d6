# N12: a revoked device saved writes after overlapping changes

**Found by** a model tester on real peers: in about 4% of the aimed trials in which `AddDevice` overlapped `RevokeDevice`, the revoked laptop kept saving puts.

**Cause.** Both changes took the sequence after the highest, and the fence with the higher hash passed the other. The losing record was readable, and certified the laptop for the generation of its own revocation. Members compared only the generation.

**Fix.** Members apply `IsRevokedBy`, as readers do. And the fence of a control record never passes another of its sequence: the change takes the next one, and its fence always yields.

**The retry (lead 4 of the tester, which another then showed on 64 real peers).** A change that had sent its record and lost could add a device again that someone had seen and revoked meanwhile, or the reverse. It now ends with an unknown outcome if a later generation can have undone it.

**Cost.** A change that meets another fence uses a further revision. An addition that has lost to a concurrent revocation of any device can end with an unknown outcome, and must be repeated.

**Tests.** `TestMembersRefuseADeviceThatTheControlRecordOfItsGenerationOmits`, `TestOverlappingChangesSendNoTwoControlRecordsOfOneGeneration` and `TestRetryOfAChangeUndoesNoLaterOne`, which all failed before.
My first version of the second swept 100 offsets between two real changes, and passed without the fix. The model fails with `WEAK_FENCE_ABOVE_EQUAL_SEQUENCE`.

## A transfer of the fence undid that

Fences are max-registers, so a member that received the second fence by a transfer forgot the first, and both records could be sent. The model showed that as `MERGE_FENCES`.
The laptop was then still neither saved nor read. But a thief could sign the last sequence of the new generation, and colluders could spread that over a name, which blocked it until the next change.

**Fix.** Between its fence and its record, a change stores its promise, which any higher fence contests. And the promise of another record of that sequence contests a fence of a control record.
One honest member sees both rounds in some order, so one change stops before it sends. A transfer cannot hide the promise, because the higher change sends its own only after its fence has passed.

| Option | Verdict |
|---|---|
| Only the [marked copy](unsaved-control-records.md) certifies devices | Each process would have to save that copy before its first put |
| A second record after each revocation | Lowers the promised 15,000 changes |
| Revocations get the lower hash, and so lose each tie | Leaves two revocations of different devices |
| **A promise after the fence** | Built |

**Cost.** A change takes one more write round.

**Test.** `TestTransferredFenceGivesARevocationNoGenerationOfAnInterruptedChange` was the expected failure. The model now checks the generations with `MERGE_FENCES` too, and fails there with `WEAK_NO_PROMISE`.
