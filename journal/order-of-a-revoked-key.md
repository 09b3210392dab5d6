# A key revocation stranded a recovery order that lacked promises

**Found by** a model tester of the operator's tools. One survivor crashed just before `ring recover --promises N`, and returned after a move with a key replacement. The command was then refused each time, and `ring reopen` discarded the range.

**Cause.** The others repeated the plan that they had promised to. The returning member rejected its order, whose key was revoked, and signed another plan. Without a request, the supervisor signed nothing.

**Fix** (`internal/coordinator/revokedorder.go`). The supervisor saves the key and the threshold of each order. If too few members sign a request, while no quorum answers, `ring recover` signs that order again with the present key.
The first version took the operator's new threshold, which could have lowered it without the arbiter's check for a rival. So the threshold is at least the earlier one, and a lower one needs a second command.

**Test.** `TestOperatorRepeatsAnOrderWhoseKeyWasRevoked` fails without the fix.

**Cost.** One small entry for each range that has had an order.

**Not covered:** an order that the supervisor's directory lacks (`TestKnownBugSupervisorWithoutAnOrderOfARevokedKeyCannotRecoverItsRange`). By reading, so is one that also replaces a handoff or an earlier order.
The next model tester showed two more on real processes, for which we had no time: 770dcd6 has signed the order, or the member that had missed it restarts during the first `ring recover`. The order is signed again only once, and its promisers keep the revoked signature.
