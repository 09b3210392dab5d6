# The state of an old reset made a restore load nothing

**Found** by a model tester on real processes. A reset was killed just after its last opening. A later move resumed it, printed its old result, and exited with 0.

**Cause.** A run resumed whenever the prefixes were equal.

**Fix.** It resumes only with the same archive, and only while a quorum of each opened group answers. Otherwise it surveys the ranges and signs a new reset.

**Cost.** A rerun polls the groups that it has opened.

**Test.** `TestLeftoverStateReplacesNoLaterRestore`.

A model that reviewed this fix found a further case: the state of a reset that had opened all its ranges made a later `ring reset` of the same ranges report
success without replacing any group. Such a state now starts a new reset. `TestStateOfAFinishedResetReplacesNoLaterOne`
