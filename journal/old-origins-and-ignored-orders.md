# Colluders can use an old origin, and a group can ignore its order (K31)

Model reviewers found both.

After 3 hours without the supervisor, the drift of the last origin exceeds a certificate's lifetime. A member signed a claim under that origin although it knew a young one, so by reading a colluder could stay the collector and force quorum reads.
We had feared that members that refuse different origins would divide a group. But no honest collector proposes an origin whose drift takes half of the lifetime, so signers apply that same limit, at no cost
(`TestSignerRefusesAnOriginThatIsTooOldForReaders`).

A ring of fewer than 64 groups has one open order to split, and withdrew it only after four list intervals, so a group that ignored its order delayed the others by an hour.
Such an order stays open, but counts against the limit for one list interval only. `TestIgnoredOrderDelaysOtherSplitsByOneListInterval` was an expected failure before that. Cost: after a long stall, up to four times as many groups can split at once.
