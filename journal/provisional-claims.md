# A claim after an outage of all relays came too late, or lasted for good

**Found by** a model tester of the core, as two regressions of the [dial-backs from new ports](dial-back-from-a-new-port.md).

**Symptoms.** After all public peers had stopped for 340 s, 9 to 13 of 16 peers behind firewalls that filter only by host claimed an address, and kept it. Puts of new clients then failed while health was `ok`.
And if such peers were in fact reachable, lookups failed for 320 s before they claimed one. Behind a one-to-one NAT, they never did.

**Cause.** Both kinds of peer pass a new port of a contacted host, so they see the same. The claim was final, and the wait could only trade one error for the other.

**Fix.** The claim is provisional. Its peer asks all seed peers and its former relays every 15 s, and withdraws it once one accepts. The reply of a relay says whether its own claim is provisional, or else
all claimants would withdraw for each other. A wrong claim thus ends with the outage, so the wait is 30 s, and a translated address may be claimed too. An ordinary dial-back makes the claim final, and a full relay prevents it.

Three gaps showed on the way:

- The store must record the claim. Otherwise a restart makes it final, or turns all claimants into relayed peers, one by one.
- A member with an address asked the supervisor for no seed peers, so it could not learn of a new relay.
- A peer that had lost all relays deleted its record of them, so after a restart in the outage it made a final claim.

**Tests.** `TestServerClaimsItsAddressSoonAfterItsRelaysHaveLeft` replaces two expected failures. `TestProvisionalClaimsSurviveARestartAndEndBesideAPublicPeer` and `TestPeerThatRestartsInAnOutageOfItsRelaysClaimsNoAddress`
fail without the fix, and `TestProvisionalClaimEndsWhenARelayReturns` and its neighbours cover the rule.

With the tester's scripts on real processes, no claim was left 33 s after the return in any of five runs of this or an intermediate build, and every new client read and wrote. They included restarts in the outage, address-restricted NATs and relays of 770dcd6.
Reachable peers served again within 48 s of the last relay's exit, with their address on an interface and behind a one-to-one NAT (one run each).

**Cost.** One more byte in the reply of a relay, which earlier builds skip. Up to about 40 small requests in each 15 s while a claim is provisional. Reachable claimants return to relays when a public peer joins.
A peer that has had relays needs `--public-address` if all have left and the supervisor runs 770dcd6, even after a restart.

**Open.** During the outage the wrong claims remain, begin after 30 s instead of 5 minutes, and include peers behind address-restricted NATs. Health can be `ok` then, and the group can replace its stopped members
(`TestKnownBugFirewalledPeerClaimsItsAddressInALongOutageOfAllRelays`). If all reachable peers are claimants too, the wrong claims last until a dial-back refutes them. Only a host without recent contact can tell the two apart.
