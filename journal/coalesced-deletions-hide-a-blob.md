# Concurrent deletions hid a blob

**Found by** a model tester on real processes, without a fault (5 of 5 trials).

**How it showed.** Of three simultaneous deletions of a blob's address, the first failed as invalid, as promised. The other two succeeded, and the address then read "deleted", although the blob stayed.

**Cause.** The check for a blob ran only for a write of one put, and waiting puts are coalesced. `Publish` skipped it in the same way for more than one record.

**Fix.** A deletion whose name looks like a blob's hash is never coalesced, and `Publish` checks each such record before it sends any. Other names are unaffected.

**Test.** `TestNoCombinationOfDeletionsHidesABlob`; both cases fail without the fix.
