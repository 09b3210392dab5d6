# Known peers were unreachable after a new default route (U35)

**Found by** a model tester of field use.

**Symptom.** After a Linux host moved to a VPN and kept its first address, every request to a known group failed.

**Cause.** The socket sent to each peer from the address at which it had last heard that peer, for multihomed servers. The kernel accepts that address and routes by destination.

**Fix.** At the first exchange, the socket asks the kernel which source it would choose. If that is the same address, it never fixes one for this peer.

**Considered.** An expiry would have to outlast NAT mappings, so minutes. Checking again later would fix the old address once more, because members keep sending to it. Naming the interface would bypass the VPN.

**Failed attempt.** At first the socket asked only at its next send. A model tester showed that this came after the move for every peer that had answered once. It asks at the reception for a peer
to which it has sent.

**Tests.** `TestKernelChoosesTheSourceThatItWouldHaveChosen` and `TestDefaultSourceIsKnownBeforeTheSecondRequest`.

**Cost.** One connected socket for each new remote address. A server that changes its default source address, and keeps publishing the old one, answers known peers from the new one until it restarts.
