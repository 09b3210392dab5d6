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

## What staging found

A model that wrote none of this staged it in whole networks on virtual time, with groups of 16 and anti-entropy switched off. Each of 60 promises and fences was at 6 members, as after a quorum with 5 faulty ones, and 0 to 6 of those also had a covering record.
None was lost on six seeds, in a handoff, joint votes, pruning, expiry, a catch-up, a recovery, a power loss, a compaction, a split, a merge or a reset. The tests fail if joint votes, the pruning or the catch-up treat the keys of a name separately.

**A crash at each start.** A discard is not logged, so a replay can restore a record beside a later promise that it covers. When that record expired, `PruneExpired` removed the promise from the bucket that it was iterating over, and panicked.
Any client can prepare that with its own key: records for single members before a slow handoff, and their promises after it. It was staged on one store only. The walk now uses a snapshot.
Skipping such a promise in the replay would be wrong, because a later frame with a lower record replaces the discarded one, and the promise may be saved.

**The cap without work.** Only the first entry of a name costs work, but all three counted towards the cap of headers. With a cap of 256, promises and fences for the 128 free names gave 384 entries, so other owners were limited to one burst of new keys.
In fa62737 the second half of the cap cost work.

| Option | Result |
|---|---|
| Work for each promise | Each put in a half-full range would need it, even one that adds no bytes |
| A lower weight for promises | More names are free, and their records then pass the cap |
| **The index counts a name once** | Up to two searches of a bucket for each of its promises, at each change of that bucket. The bound stays three entries for each name |

**Open: pushes without an effect.** Anti-entropy fetches only what three members hold. A member stores no pushed fence that its record has reached, and nobody pushes a pruned record. So such an entry at one member stays a difference, and causes 41 to 53 pushes in 10 minutes.
Storing those fences would let any reader add one to any name.
