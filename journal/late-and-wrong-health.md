# Health was late after a restart, and wrong after a recovery (K36)

The journal had recorded both as accepted. A silent group was `unknown` for 5 minutes after any restart, in case it had changed. But a change that an intact directory lacks has no
countersignature, and its members announce it several times per heartbeat. So the wait is 30 s, and 5 minutes only for a copied or empty directory. An undetected disk image can cause a false alarm for that time.

A recovered range that served with partial votes was `unavailable`, because a probe could not see them. The reply has an appended flag, and the range is `degraded`. Members of 770dcd6 do not set it.

Tests: `TestOutageShowsWithinAMinuteOfARestart`, `TestSilentGroupIsUnknownToACopiedDirectory`, `TestRecoveredRangeThatServesWithPartialVotesIsDegraded`. Cost: one byte in each reply.
