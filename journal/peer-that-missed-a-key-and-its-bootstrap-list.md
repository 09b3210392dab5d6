# A peer that had missed a new key and a new bootstrap list stayed cut off

**Found by** a model tester of the operator's tools, in 3 of 3 runs. A peer was off while the bootstrap list and the supervisor's key were replaced, and the members of its saved routes left. It answered 503 and never registered, although the supervisor had kept its address.

**Cause.** To spare the supervisor, a peer with routes asked it for the network file only in a network without bootstrap peers.

**Fix.** It also asks the supervisor when the bootstrap peer of that check does not answer.

**Test.** The cases with a bootstrap peer of `TestPeerThatMissedAKeyReplacementAsksTheSupervisor` failed before the fix. The tester's script passes.

**Cost.** One discovery and one small request to the supervisor for each failed check. While all bootstrap peers are down, that is every 150 s for each active client.
