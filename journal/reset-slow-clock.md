# A slow clock of the command dropped the survivors' records

**Found** by a model tester on real processes. With the command's clock an hour behind, a rollback reported "0 of 7", and 170 of 200 names returned old values.

**Cause.** A sealed range has no network time, so the local clock judged each erased value, and rejected it. 32 rejected entries blocked all later keys of that member, which was then tolerated as a colluder.

**Fix.** Such a member now [blocks the rollback](reset-unread-survivors.md), and the error names the clock. The supervisor also reports its time, and an erased value is accepted if either clock has passed its expiry. The time of another group would not help a ring of one.

**Cost.** A colluder can withhold a live value that has a lifetime if the supervisor's clock is past it, as it already could with the command's.

**Test.** `TestRollbackReadsErasedValuesAlthoughTheClockOfTheCommandIsBehind`.
