# One `CreateInbox` took effect twice

**Found by** a model tester on 64 real peers, in 8 of 8 trials: a slow call rotated over the limits of a later one that had succeeded. My fix of [N17](order-of-inbox-limits.md) had kept that.

**Cause.** `Create` repeated until it found its limits, also after its own control record had been in effect.

**Fix.** After it has sent a record, it goes on over other limits only if an announcement explains them within that floor. Otherwise it ends with an unknown outcome. Its further rotations count as plain ones, so a later call outranks them.
Looking for the later call's announcement would not do, because two rotations drop it. Success would be wrong if the other limits are those of a stale rotation.

**Cost.** Of two overlapping calls with different limits, one can end with `ErrOutcomeUnknown`.

**Test.** `TestSlowCreateDoesNotUndoALaterOne` failed before. `spec/inbox_limits.pml` with `SLOW` fails with `WEAK_REPEAT_OVER_LATER_CALL` and with `WEAK_REPEAT_AS_A_CHANGE`.
