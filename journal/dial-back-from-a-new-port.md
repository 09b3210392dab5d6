# Nobody could test the reachability of a peer in a small network

**Found by** a model reviewer and two model testers, as two outages. With one public peer, peers behind firewalls claimed their addresses, and the group stopped growing. And public peers that had all restarted as relayed never claimed one.

**Cause.** A dial-back counts only from a peer without recent contact, and in a small network there is none. A firewalled peer and a public one then saw the same, and two earlier fixes
([one](firewalled-peer-claims-address.md), [two](claim-without-relays.md)) could only choose which of them to get wrong.

**Fix.** If nobody else can dial, a peer whose observed address is on one of its interfaces, or in the network file, asks its observers, the supervisor included, to dial back from a new port. A stateful firewall has no mapping for that port.
The request is a `DialRequest` that names its receiver as the dialer, which 770dcd6 answers with "not dialed".

| Option | Why not |
|---|---|
| Claim an address after a timeout without relays | The false claims return whenever the public peers start last |
| Let relays choose a dialer among their clients | Members of one group have mappings to each other too |
| The same test for translated addresses | An address-restricted NAT passes every port of a contacted host |

**Tests.** `TestGroupGrowsWithOnePublicPeerAndOthersBehindFirewalls` and `TestPublicPeersThatAllRestartAsRelayedClaimAnAddress` were the expected failures. `TestContactFollowsTheFirewallWithoutUnmappedPeers` and its neighbours cover the rule.
With 12 real peers behind kernel firewalls, 4 and 8 claimed an address before, and the second group saved no write in 2 minutes. None did in two runs after. Their firewalls were then removed, the public peer left, and all restarted: new clients read after 26 and 44 s.

**Cost.** One more round trip in such a check. A network in which every peer is behind a firewall has no relay, and its health says so; before, its peers claimed addresses that no new client could reach.
If the outgoing ports of all observers are filtered without an error, a public peer needs `--public-address`. The emulated links of the simulator have no further ports.

**Open.** A server behind a one-to-one NAT that has used a relay claims no address after all relays have left. It sees the same as a home peer behind an address-restricted NAT, so [the attempt to fix it](provisional-claims.md#two-regressions) was undone.

## Two regressions

**Firewalls that filter only by remote host**, found by a model tester of this fix. They pass a new port of an observer, and 7 of 16 such peers claimed an address after a restart.
So a dial-back from a new port proves a firewall if it is lost, and proves little if it arrives. A peer that was relayed, and is no bootstrap peer, claims its address on that evidence only after 5 minutes without any relay.
`TestPeerThatWasRelayedClaimsItsAddressOnlyAfterALongOutageOfAllRelays` covers that, and the tester's script showed no claim in one run. The 26 and 44 s above predate that wait: with it, new clients read after 348 s, in one run. In so long an outage of all public peers, such a peer can still claim falsely.

**Mappings of the ephemeral key**, found by a model tester of the transport. Both sides of a dial-back looked for earlier datagrams by the other's ID, but lookups use a key that nobody else can attribute. After a restart of either side,
dial-backs passed through those mappings, and up to 24 of 24 firewalled peers claimed an address. The transport records the latest datagrams of each address, for 4,096 addresses. `TestMappingsOfTheEphemeralKeyOfThePreviousRunAreNotEvidence` and
`TestMappingsToOtherKeysOfDialersAreNotEvidence` fail without that, and both of the tester's scripts showed no claim, in one run each. If both sides restart, only a peer that was relayed is protected.

The next model tester found that wait too long for a public peer, and the claim after it lasting for a firewalled one. Both led to [provisional claims](provisional-claims.md).
