# The silent identities of one address stopped all lists (N30)

**Found by** a model tester of the network layer, on real processes.

**Symptom.** Beside 70 peers, one address kept 200 identities registered that answered no challenge. The supervisor signed no list.

**Cause.** A sample of a small network included them all. If most challenges of a sample fail, the supervisor assumes that it is cut off, and waits for its registry to refill.

**Fix.** In a public network, a sample challenges only a few peers of each address, and counts its successes and failures by address, with 32 for a subnet. It is part of the [quota](one-address-takes-a-group.md).

**Cost.** An address on which most peers have just crashed can miss a list although one of them runs.

**Test.** `TestSilentIdentitiesOfOneAddressStopNoList` fails without the fix.
