# N7 to N9, N6: five bugs in the new eras

**Found by** two model testers, who got the fixes of rollbacks and the undoing of discards on real processes. Each repeated, and passed its control.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| After an undone discard, one peer that had missed the undoing made a restore invalidate a complete archive | The loader raised the first valid era to that of any source without a known successor | It does not, if the list has the undoing and the archive has the restored era | `TestPeerThatMissedTheUndoingRepeatsNoDiscard` |
| So did an archive from between the discard and its undoing, beside survivors with all records | Its era passed for one that the list lacks | The survivors' era stays | `TestArchiveFromBeforeTheUndoingRepeatsNoDiscard` |
| An append failed without "outcome unknown", and was delivered | The error for a new era left out that the entry was sent | It includes that | `TestAppendThatFailsAtANewEraWithAKnownOutcomeIsNotListed` |
| A put just after the reset failed as superseded | It learned of the era from its prepare, and only a prepare started again | An unsent put starts again | `TestPutWithTheRouteOfTheEarlierEraSucceeds` |
| An account lost its allowance of names (N61 again) | The allowance follows the revision, which each era restarted | Revisions continue, and members use that of the control record | `TestAccountKeepsItsAllowanceInANewEra` |

All five tests failed before the fixes.

Without such an archive or survivor, the discard does come back. That is deliberate: the restored records are then nowhere, and "unavailable" is true where "not found" would be a guess. Another `--undo-discard` ends it.
