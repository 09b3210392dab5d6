# Without bootstrap peers, a peer that had missed a key replacement stayed cut off

**Found by** a model tester of the operator's tools. A peer in the client role was off during a replacement, and the members of its cached routes left. Every get failed, although the supervisor ran.

**Cause.** Its requests were addressed to the old key. Only a failed registration made a peer ask the supervisor's address for an update, and that role never registers. Other peers put their first such request off by up to 40 minutes after their start.

**Fix.** The client role asks as a client does. The initial delay is gone: it was meant to spread the requests after a supervisor's crash, but applied only to peers that had just started.

**Test.** `TestPeerThatMissedAKeyReplacementAsksTheSupervisor` fails for both roles without the fix.

**Cost.** In the client role, one small exchange with a bootstrap peer at the start and every 40 minutes.
