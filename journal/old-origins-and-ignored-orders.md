# Colluders can use an old origin, and a group can ignore its order (K31)

Model reviewers found both.

After 3 hours without the supervisor, the drift of the last origin exceeds a certificate's lifetime. A member signed a claim under that origin although it knew a young one, so by reading a colluder could stay the collector and force quorum reads.
We had feared that members that refuse different origins would divide a group. But no honest collector proposes an origin whose drift takes half of the lifetime, so signers apply that same limit, at no cost
(`TestSignerRefusesAnOriginThatIsTooOldForReaders`).

A ring of fewer than 64 groups has one open order to split, and withdraws it after four list intervals. In `TestKnownBugIgnoredOrderDelaysTheSplitsOfOtherGroups`, the second group has no order after 45 minutes.
