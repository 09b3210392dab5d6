# Former members kept a reopened range and its expired values (U46)

**Found by** a model tester of storage.

| How it showed | Cause | Fix |
|---|---|---|
| One new blob made every former member keep a reopened range for ever | A peer keeps a range that has records from before its reopening. Blobs and revocations have era 0 in every era | Only records whose sequence has an era count |
| A peer that restarted without a slot pruned no expired value | It measured the network time only in its own groups | While it holds records, it asks the group of a random key |

**Tests.** `TestBlobsAndRevocationsKeepNoReopenedRange` and `TestPeerWithoutASlotPrunesTheExpiredValuesThatItRetains` in `internal/node`.

**Cost.** A survivor that holds only blobs and revocations of a reopened range deletes them once the range serves. A peer with retained records and no slot makes one time query for each list interval.
