# Peers behind NAT claimed to be public while their relays were down

**Found by** a model tester of the core. After four servers had been off for a minute, 10 of 12 home peers published their routers' addresses and kept them, and reads failed.

**Cause.** A peer that nobody can dial back publishes its observed address as a last resort, so that a new network gets its first relays. It took any moment without a relay for a new network, also if the relays were down or full.

**Fix.** A peer that has met a relay, even a full one, never takes that last resort. While it has neither an address nor a relay, it looks for one every 15 s.

**Tests.** `TestPeerClaimsNoAddressWhileItsRelaysAreDown` and `TestPeerClaimsNoAddressWhileAllRelaysAreFull`. The first also showed that the search for a relay backed off to 5 minutes.

**Cost.** The reply of a relay has one more byte, which older builds skip and do not send. A server behind a one-to-one NAT that has used a relay needs a dial-back or `--public-address`.

A peer whose observed address is on one of its interfaces claimed it untested even beside a relay. We had first dropped that failing case from a test, and a model reviewer noticed. It has [its own fix](dial-back-from-a-new-port.md).
