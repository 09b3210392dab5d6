# A claim after an outage of all relays came too late, or lasted for good

**Found by** a model tester of the core, as two regressions of the [dial-backs from new ports](dial-back-from-a-new-port.md).

**Symptoms.** After all public peers had stopped for 340 s, 9 to 13 of 16 peers behind firewalls that filter only by host claimed an address, and kept it. Puts of new clients then failed while health was `ok`.
And if such peers were in fact reachable, lookups failed for 320 s before they claimed one.

**Cause.** Both kinds of peer pass a new port of a contacted host, so they see the same. The claim was final, and the wait could only trade one error for the other.

**Fix.** The claim is provisional. Its peer asks all seed peers and its former relays every 15 s, and withdraws it once one accepts. The reply of a relay says whether its own claim is provisional, or else
all claimants would withdraw for each other. A wrong claim thus ends with the outage. An ordinary dial-back makes the claim final, and a full relay prevents it.

Three gaps showed on the way:

- The store must record the claim. Otherwise a restart makes it final, or turns all claimants into relayed peers, one by one.
- A member with an address asked the supervisor for no seed peers, so it could not learn of a new relay.
- A peer that had lost all relays deleted its record of them, so after a restart in the outage it made a final claim.

**Tests.** `TestProvisionalClaimsSurviveARestartAndEndBesideAPublicPeer` and `TestPeerThatRestartsInAnOutageOfItsRelaysClaimsNoAddress`
fail without the fix, and `TestProvisionalClaimEndsWhenARelayReturns` and its neighbours cover the rule.

With the tester's scripts on real processes, no claim was left 33 s after the return in any of five runs of this or an intermediate build, and every new client read and wrote. They included restarts in the outage and relays of 770dcd6. Those builds had the shorter wait below.

**Cost.** One more byte in the reply of a relay, which earlier builds skip. Up to about 40 small requests in each 15 s while a claim is provisional. Reachable claimants return to relays when a public peer joins.
A peer that has had relays needs `--public-address` if all have left and the supervisor runs 770dcd6, even after a restart.

## Two regressions

The first version also cut the wait to 30 s and let translated addresses be claimed. Reachable peers then served within 48 s of the last relay's exit, also behind a one-to-one NAT. The next model tester stopped the public peers of a network with address-restricted NATs for about 100 s.
The claims restored the quorum, and the group replaced its public members. Clients then failed for 90 and 135 s after the return, and before the fix not at all.

- Such NATs are common, and the servers have `--public-address`, so that part was undone (`TestPeerMakesNoProvisionalClaimOfATranslatedAddress`). The tester's script then showed no failure after the return, in one run.
- The withdrawals waited up to two minutes for other changes. So a group that lost its last addresses decided at once.
  With firewalls that filter by host, the last failure came 0 to 37 s after the return in five runs. But another model tester showed that a UDP outage of 22 s at the only public member then cost 70 s more,
  and the range for good if that member restarted without the supervisor. That was undone too, and `TestGroupTakesAReachableMemberSoonAfterItsLastAddressesAreWithdrawn` is an expected failure.

That tester then had the supervisor sign a list during the outage. It lacked the public peers, and the range was still down 3 minutes after their return. The old wait was no worse than that, so it is 5 minutes again.

## Open

- The tester also saw health stay `unavailable` for minutes while all operations succeeded, after reachable claimants had withdrawn for a public peer. That was with the shorter wait, was not rerun, and has no test.
- A reachable peer waits those 5 minutes (`TestKnownBugServerWaitsForMinutesAfterItsRelaysHaveLeft`). A shorter wait would need the supervisor to renew the list of a group without reachable members, which was not built.
- In a longer outage the wrong claims remain. Health can be `ok` then (`TestKnownBugFirewalledPeerClaimsItsAddressInALongOutageOfAllRelays`). Only a host without recent contact can tell the two kinds of peer apart.
- A candidate list that is signed in such an outage can lack the public peers, and a group that has replaced them then waits for the next list. By reading, if all reachable peers are claimants too, the wrong claims last until a dial-back refutes them.
- A new peer behind such a firewall makes a final claim if nobody can dial it, as any new public peer must (`TestKnownBugNewPeerClaimsItsAddressBehindAFirewallThatFiltersByHost`). Up to 3 of 14 did in those runs, and one did at ea47abd.
  If they become the only reachable members of a group, its outage outlasts the return of the public peers: for all of the 98 s observed, in four runs. The five runs above were without such peers.
- A server behind a one-to-one NAT that has used a relay, and is no bootstrap peer, claims no address after all relays have left (`TestKnownBugServerBehindAOneToOneNATClaimsNoAddressAfterItsRelaysHaveLeft`).
