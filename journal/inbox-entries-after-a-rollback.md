# Inbox entries from after a restore vanished (N7, T1)

**Found by** a model tester of the operator's tools, on real processes: ten entries that were saved after a restore left the listing once the old members returned.

**Cause.** The restore kept the era. The entries had the generations of the restored control record, and the lost one, with a higher floor, covered them.

**Fix.** A rollback [begins an era](two-era-numbers.md), and the floor is at least its first generation (`GetInboxFloor`). A rotation carries all generations up to the floor. `CreateInbox` had the same
mistake: it wrote a restored control record back, which a lost one outranked. It now signs one of the new era. A control record is written back only in the era in which it was read.

**Cost.** An append that spans the reset fails with an unknown outcome. A lost rotation that returns without its carried copies can still drop restored entries, but no later ones.

**Tests**, each seen to fail without its part: `TestLostControlRecordDropsNoEntryFromAfterTheRollback`, which replaces the expected failure, `TestRotationAfterARollbackKeepsTheRestoredEntries` and
`TestLimitsFromAfterARollbackOutrankTheLostOnes`. The tester's script and its control pass.
