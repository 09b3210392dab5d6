# Tombstones and injected records grow without a limit (K22, K25)

Both come from the project's own analysis. Model developers added their tests. Only the catch-up is fixed.

**K22.** A new member copies every tombstone, also five years after it was stored. Without its tombstone, a replayed value looks like an old live one, and [safe forgetting](tombstones.md) changes the record format, votes,
checkpoints and recovery together. Test: `TestKnownBugNewMemberCopiesTombstonesOfAnyAge`. The five years until the upload limit remain a computed figure.

**K25.** In a recovery, any one survivor may be the last honest holder of a saved write, so the merge takes all that it offers. An honest member ignored a colluder's 4,000 records for 5 minutes, and held all of them
after a recovery. A limit would have to choose between saved writes and injected ones. Test: `TestKnownBugOneSurvivorAddsAnyNumberOfRecordsInARecovery`.
The longer handoffs after partial updates, and the lapse of certificates, were not reproduced and have no test.

No rule for the merge can fix the recovery. Of 33 survivors, as few as 12 have acknowledged a saved write, and 11 of those may collude and hide it. One survivor then offers a validly signed record that the 32 others lack.
That is exactly what the merge sees of an injected record, and it holds for any number of records, since the colluders can hide all writes that had the same 12. Only signed acknowledgements, stored with each
record, would tell them apart, and a writer may exit before it has sent those. For s survivors and s − 22 faulty ones, the count is the same.

## A catch-up copied one unsaved record from each source

**Symptom.** With another unsaved record at each of 64 members, a restarted member copied 43 of them.

**Cause.** The merge ended only when the store held everything of 43 sources. [Refuting each key](transfer-quota.md) was lost when handoffs moved to checkpoints.

**Fix.** A catch-up applies its rule to each key: it does not fetch one for which 43 running sources have nothing newer. That is a quorum read, so the rule for one key, which `spec/` models, is unchanged. Holders count by key,
and sources that have not caught up refute nothing. Checkpoints, late takeovers and recoveries merge as before.

**Tests.** `TestMergeRefutesEachKeySeparately` is the former expected failure. `TestMergeKeepsASavedWrite` and `TestMergeKeepsASavedWriteBelowUnsavedOnes` run with both rules, and fail if 42 sources may refute.
`TestFewerThanAQuorumOfRunningSourcesRefuteNothing` also fails if restarted sources may.

**Cost.** A catch-up waits up to 300 ms for further sources before it fetches a record that those could refute.
