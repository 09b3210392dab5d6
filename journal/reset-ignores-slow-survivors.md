# N5: a rollback ignored slow survivors

**Found** by a model tester on real processes. Two survivors with 12,000 records and 20,000 bytes/s were reported as "0 of 7".

**Cause.** A read ended after 20 s without a new record, and the first record comes after the whole list of keys. Each attempt began anew, and the loader then tolerated the survivors as colluders ([J2](reset-unread-survivors.md)).

**Fix.** Each listed entry earns 25 ms, counted from the last verified progress. Only as many entries count as are stored, and 65,536 more. So a colluder that lists for ever adds about 27 minutes to a read, however many of them take turns. Counting every reply as progress would have given it 20 s for each of 65,000 subtrees. A member below 3 KB/s can still miss the limit, and then blocks the rollback.

**What failed.** At first a repeated listing earned its time again. The campaign's colluders list invented entries and withhold them, so each read took four minutes, and seed 251 did not converge at 512b592a. Now only a member's longest listing counts.

**Cost.** That delay by a colluder, also in `pollen export`.

**Tests.** `TestColluderThatRepeatsItsListingDoesNotProlongARollback` and `TestRollbackReadsSurvivorsOnSlowUplinks`. The first version of the latter passed without the fix, because it ended the limit before the commit, which read the survivors again.
