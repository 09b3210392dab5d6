# Tombstones and injected records grow without a limit (K22, K25)

Both come from the project's own analysis. A model developer added their tests, and tried no fix.

**K22.** A new member copies every tombstone, also five years after it was stored. Without its tombstone, a replayed value looks like an old live one, and [safe forgetting](tombstones.md) changes the record format, votes,
checkpoints and recovery together. Test: `TestKnownBugNewMemberCopiesTombstonesOfAnyAge`. The five years until the upload limit remain a computed figure.

**K25.** In a recovery, any one survivor may be the last honest holder of a saved write, so the merge takes all that it offers. An honest member ignored a colluder's 4,000 records for 5 minutes, and held all of them
after a recovery. A limit would have to choose between saved writes and injected ones. Test: `TestKnownBugOneSurvivorAddsAnyNumberOfRecordsInARecovery`.
The longer handoffs after partial updates, and the lapse of certificates, were not reproduced and have no test.
