# T9: the write-back retired the restored entries of an inbox

**Found by** a model tester of the write-back, on real processes. An inbox rotated three times after the export, the range was restored, and one old member returned. Listings then succeeded, and were empty.

**Cause.** The member wrote back the later control record, whose floor retired the restored entries. Their carried copies were refused, like every entry of an earlier era.

**Fix.** No record of an inbox is written back. None of its entries had been accepted, so nothing else is lost by that. To return them, members would have to accept entries of earlier eras, and the control record would have to come last.

**Test.** `TestSurvivorThatMissedARollbackRetiresNoRestoredEntry`.
