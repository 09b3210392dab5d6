# `/health/ready` succeeded before the peer voted

A model tester of the operator's tools found it. In a rolling restart of four peers, gets waited 5 to 10 s and some failed: the other members answered the check's lookup while the restarted one still caught up.

The check also fails while a slot is `catching_up`. Test: `TestPeerIsNotReadyUntilItVotesInEverySlot`. Cost: a peer is also not ready while it takes over a new slot.
