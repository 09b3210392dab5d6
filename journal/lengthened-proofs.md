# N28: one colluder lengthened its group's proof

**Found by** a model reviewer, in simulation.

**How it showed.** While no supervisor ran, a collector announced a decision with 45 earlier ones as its proof. 55 members kept those 114 KiB, the group started no further epoch, and after 24 departures every lookup failed.

**Cause.** A member kept the first valid proof, and stopped building its own. Proofs were compared by their steps, while the limit is in bytes.

**Fix** (`group/proof_size.go`).

1. A member appends the last step of a received proof to its own proof of the previous configuration, and puts in its own order of a recovery, if those are smaller.
2. The smaller encoding wins.
3. A new member has nothing to append to. So a pull states the size of its sender's proof, and a member whose own is a quarter smaller answers with its description.

**Cost.** Two or three bytes in a pull of a configuration without a countersignature. The field is appended, so 078f0318 ignores it.

**Not covered.** The order of a recovery holds its arbiter's proof. If a colluder lengthens that before any honest survivor has seen the original, nobody holds a shorter one, and the recovered group can need a supervisor for its next epochs.
Rule 1's substitution of the order has no test.

**Test.** `TestOneCollectorCannotLengthenTheProofOfItsGroup`. Without the fix, 10 and 14 of 16 members kept ten steps, instead of one.
