# Dropping the promises that a record covers

**Problem.** With all promises kept (10106a0), each name has two entries. Measured on 12,000 names with 1,000-byte values, by `BenchmarkRangeSize`:

| Bytes for each name | Log, compacted | Log, just written | Index |
|---|--:|--:|--:|
| No promises | 1,128 | 1,128 | 101.1 |
| A second entry for each, as with all promises kept or all names fenced | 1,318 | 1,318 | 202.6 |
| **Covered promises dropped** | 1,128 | 1,318 | 101.1 |
| The same, with fences on 2% | 1,132 | 1,318 | 103.1 |

The frames of dropped promises leave with the next compaction, within 6 hours.

**Decision.** A record stands for its promise key up to its own version. `spec/promise.pml` checks that with a checkpoint, pruning, joint and partial votes.

## What that rule needed

| Hazard | Rule |
|---|---|
| The key flip is its own inverse, and a peer lists no roles. A listed promise could pass for the record | Only a local record covers, and only a local promise is covered |
| Half of a saved promise's holders have an unsaved record instead, and a quorum lacks each key | Pruning and the catch-up refute whole names. The catch-up was found by reading, not by the model |
| A joint vote relies on a record that pruning then discards | It protects all three keys |
| A checkpoint names a promise that all sources have dropped since | A source answers with the record |
| A source replaces the promise between two replies of a comparison, which show neither | A second pass lists such a subtree again. It takes over 12 names that share 30 bits with the victim's |

Each has a test or a mutant.

## Rejected

- **Keys that show their role,** by a marker in the low bits. Covering would then need a search by prefix, and a second collision argument.
- **Flipping the last bits.** The Merkle path of each fenced name would have 250 levels, and its two entries would cancel in a sketch.
- **Dropping after a delay.** Members would drop at different times, and their digests would never agree.
- **Dropping fences.** A late lower write would be saved after the conditional write has skipped it. Both models have that counterexample.

The first version of the model had a step for each filter and signature, and did not finish in four minutes. Both only enable further steps, so members now give them at once: 1 to 7 million states.
Outside `spec/check`, `register.pml` also holds for three puts (3.3 million states), three conditional writes (2.1 million), and all kinds of call with a reader (2.3 million), with anti-entropy of records only.
