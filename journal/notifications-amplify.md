# Notifications amplified towards the relays that a subscriber names

**Found by** the model developer, in the [audit of unauthenticated input](unauthenticated-input.md) for N25. It was shown only in a test of the transport.

**Symptom.** One request of 371 bytes, with 32 calls on its behalf, made a peer send 37,632 bytes to an address that it named as a relay. A subscription of 32 keys does that once each key is written.

**Cause.** Only source addresses had a credit. A named relay counted as a published one, and got every retransmission.

**Fix.** Until it has echoed a cookie, such a relay counts as a source address, with credit from the request that named it. It gets one challenge in 200 ms, and with it one datagram if that leaves credit to challenge the other relays.
Its echo releases the other calls.

**Cost.** Simultaneous first notifications through an unknown relay wait one round trip. So does one through a second unknown relay. A subscription of one key pays for about five challenges. If all fail, its renewal finds the change.

**Tests.** `TestRelaysThatARequestNamesGetAtMostThreeTimesItsBytes` fails without the fix. `TestNamedRelayThatAnswersCarriesAllCalls` is the honest load.
