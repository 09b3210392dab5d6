# A peer kept the weight of addresses that it had lost (N31)

**Found by** a model tester of the network layer, on real processes.

**Symptom.** Six identities registered from six addresses and lost them. They passed every challenge by answering at a seventh.

**Cause.** The ping of a challenge took any path to the peer, and the supervisor believed the peer's `Pong` that it had arrived directly.

**Fix.** The ping goes only to the published address, which shares its weight with the registered one. Its exchange number is 64 random bits, so any reply proves receipt there. If the peer has another path and does not answer within 1 s, the token challenge follows.
We rejected the token challenge for all peers, which would double the datagrams for the reachable ones.

**Cost.** The challenge of a departed peer with relays takes 4 s instead of 3.

**Test.** `TestPongFromAnotherAddressProvesNoRegisteredOne` fails without the fix.
