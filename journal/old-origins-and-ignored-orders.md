# Colluders can use an old origin, and a group can ignore its order (K31)

Model reviewers found both. A model developer added their tests, and tried no fix.

After 3 hours without the supervisor, the drift of the last origin exceeds a certificate's lifetime. A member signs a claim under that origin although it knows a young one, because members that refuse different origins
could divide a group. `TestKnownBugSignerAcceptsAnOriginThatIsTooOldForReaders` shows the signature. That a colluder thereby stays the collector and forces quorum reads follows from reading, and was not run.

A ring of fewer than 64 groups has one open order to split, and withdraws it after four list intervals. In `TestKnownBugIgnoredOrderDelaysTheSplitsOfOtherGroups`, the second group has no order after 45 minutes.
