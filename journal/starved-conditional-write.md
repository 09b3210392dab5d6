# Frequent puts starved a condition that always holds

**Found by** a model tester of ballots, by reading. In a simulation, while a near device put a name every 100 ms, a far device's write with `If-Match: *` timed out.

**Cause.** Each attempt took its sequence from the clock, and the name had passed that when the ballot was stored. The write cannot simply go below the newer version, because it does not know which version it would then follow.

**Fix.** After such an attempt, the write takes the very next number after the version that it reads. The name has passed the clock of the first attempt, so that still outranks the earlier failed writes. No write fits in between,
so the condition holds where the write takes effect, even if a later put has replaced it already. It must still have the highest ballot, which shows that no conditional write has.
`spec/ballot.pml` has the rule, and a counterexample for any other number. A lead over the clock would have replaced ordinary puts unseen.

**Test.** `TestFrequentPutsStarveNoConditionThatAlwaysHolds` failed before. My first version also let a first attempt go below a newer version, which could be an earlier failed write (`TestConditionalPutOutranksAFailedWriteThatOnlyItsSecondReadFinds`).

**Open.** If the frequent puts use ballots too, because the name is ahead or their clock is wrong, each outranks the ballot of the conditional write (`TestFrequentPutsWithBallotsStarveNoConditionThatAlwaysHolds`).
The register keeps only the highest ballot, which can hide a conditional one. A second register for those would cost each conditional write another key and range.
