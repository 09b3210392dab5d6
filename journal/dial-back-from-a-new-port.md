# Nobody could test the reachability of a peer in a small network

**Found by** a model reviewer and two model testers, as two outages. With one public peer, peers behind firewalls claimed their addresses, and the group stopped growing. And public peers that had all restarted as relayed never claimed one.

**Cause.** A dial-back counts only from a peer without recent contact, and in a small network there is none. A firewalled peer and a public one then saw the same, and two earlier fixes
([one](firewalled-peer-claims-address.md), [two](claim-without-relays.md)) could only choose which of them to get wrong.

**Fix.** If nobody else can dial, a peer whose observed address is on one of its interfaces asks its observers, the supervisor included, to dial back from a new port. A stateful firewall has no mapping for that port.
The request is a `DialRequest` that names its receiver as the dialer, which 770dcd6 answers with "not dialed".

| Option | Why not |
|---|---|
| Claim an address after a timeout without relays | The false claims return whenever the public peers start last |
| Let relays choose a dialer among their clients | Members of one group have mappings to each other too |
| The same test for translated addresses | An address-restricted NAT passes every port of a contacted host |

**Tests.** `TestGroupGrowsWithOnePublicPeerAndOthersBehindFirewalls` and `TestPublicPeersThatAllRestartAsRelayedClaimAnAddress` were the expected failures. `TestContactFollowsTheFirewallWithoutUnmappedPeers` and its neighbours cover the rule.
With 12 real peers behind kernel firewalls, 4 and 8 claimed an address before, and the second group saved no write in 2 minutes. None did in two runs after. Their firewalls were then removed, the public peer left, and all restarted: new clients read after 26 and 44 s.

**Cost.** One more round trip in such a check. A network in which every peer is behind a firewall has no relay, and its health says so; before, its peers claimed addresses that no new client could reach.
If the outgoing ports of all observers are filtered without an error, a public peer needs `--public-address`, and so does a server behind a one-to-one NAT that has used a relay. The emulated links of the simulator have no further ports.
