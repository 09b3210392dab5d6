# An upper half yielded although it could not confirm that

**Found by** a model tester of the core, by reading, after one run had refused writes for 40 s in a merge.

**Cause.** A member that has signed a recovery plan confirms no yield in that epoch. If a stall ended while a merge was ordered, the upper half decided to yield all the same. It was then frozen without confirmations,
until the merge was overdue and a recovery replaced it: 60 s in the test.

**Fix.** Such a member votes for no yield either, as after an order. The epoch that follows a stall discards the plans, and the group yields in the next.

**A failed attempt.** At first the rule also held for members that were locked on the yield. With its precommits withheld, they stopped asking for any epoch, and so ended their own stall. Four tests of hidden yields failed. A lock keeps the yield due.

**Test.** `TestUpperHalfThatHasSignedARecoveryPlanMergesWithoutARecovery` fails without the fix. The tester has no script for it.

**Cost.** One more epoch before such a merge.
