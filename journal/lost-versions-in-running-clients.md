# Running clients returned values that a restore had lost (N9)

**Found by** a model tester of field reports, on real processes: a client and its watch returned the lost value as current, in an account even after a later write. Listings kept lost entries.

**Cause.** A read starts from the cached record, and votes for older versions confirm it. In an account, the later write also had a lower generation than the lost one.

**Fix.** A rollback [begins an era](two-era-numbers.md). A record or listing that was last seen in an earlier one is no candidate, but the minimum version stays, so the read gives `ErrVersionLost` at once.
Aggregators held such records too, and a watch took a member's "nothing newer" for a confirmation; both now read again. Control records are read as they were restored, since nobody could write otherwise,
and a revocation that the client has seen still counts.

**Cost.** `Update` and other conditional writes of such a client are unavailable until an unconditional write or its restart. Inbox listings show the restored state without an error, because later entries must arrive.

**Tests**, each seen to fail without its part: `TestRunningClientReturnsNoLostVersion`, `TestWatchWithdrawsALostVersionWithoutAnOutage`, `TestAggregatorsKeepNoLostVersion`, and the listing in
`TestLostControlRecordDropsNoEntryFromAfterTheRollback`. The tester's script and its control pass.
