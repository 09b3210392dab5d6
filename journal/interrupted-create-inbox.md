# N18: an interrupted `CreateInbox` took effect without "outcome unknown"

**Found by** a model tester, with SIGTERM on a real peer (4 of 4) and with cancelled Go calls.

**Cause.** The owner's calls ran as reads, which return the context's error as it is. A listing that failed after the write gave a plain error too.

**Fix.** `CreateInbox`, `AcknowledgeEntries` and `DiscardOverflow` run through `startWrite`. Every error after their first effective record has `ErrOutcomeUnknown`, and they send none after the caller has given up.
Changes of an account now make that last check as well.

**Cost.** None.

**Tests.** `TestCancelledCreateInboxTakesEffectOnlyWithAnUnknownOutcome` and `TestCreateThatFailsAfterItsWriteHasAnUnknownOutcome`, which both fail without the fix.
