# N1: a discard of one range destroyed its neighbours

**Found** by a model tester on real processes. `ring reset '11*' --members-gone --discard-records` signed era 1 for `*`, after one peer from before a split had returned. A stale route or a begun merge did the same, and so did a rollback of a range that had been discarded before.

**Cause.** A lost group cannot show that it has replaced its ancestors, so each stayed a source and widened the reset. The wider range was planned with one era, the highest of its parts. The round of a discard listed only the lost range, so it widened again, now with the new era.

**Fix.**
- `assignEras` gives each key the era of the list of resets. Only a discard, or the key's own group, raises it.
- An ancestor that a proven configuration has succeeded, and does not take over from, binds no neighbour. It remains a source of records.
- A neighbour that an earlier round of the same loader has reset is not reset again.
- `chooseOutcome` is the only source of a rollback or a discard. It refuses a discard while any current old group is intact: a lost successor of a whole group had also been enough for one.

| Option | Verdict |
|---|---|
| Drop outdated ancestors altogether | Their members may hold the only copies |
| Refuse to widen | The other half of an unfinished split or merge would wait for ever |

**Cost.** None measured. A begun merge still interrupts the sibling for its own, complete reset.

**Tests.** `TestPeerFromBeforeASplitWidensNoLoss`, `TestDiscardOfAHalfKeepsTheSiblingWithWhichItWasToMerge`, `TestDiscardSparesAnIntactGroupWhoseCommittedSuccessorIsLost`, and `WEAK_WIDENING_SPREADS_ERA` in `spec/reset_scope.pml`.
