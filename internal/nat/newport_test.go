package nat

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

// firewallNetwork has two bootstrap peers, so that only they can dial subject back.
type firewallNetwork struct {
	*virtual.Network
	servers   []*testPeer
	subject   *Monitor
	isPassing func(packet virtual.Packet, isContacted bool) bool
}

func startFirewallNetwork(t *testing.T, options Options, isPassing func(packet virtual.Packet, isContacted bool) bool) *firewallNetwork {
	n := &firewallNetwork{Network: virtual.New(testseed.Get(t, 1)), isPassing: isPassing}
	n.HasNewPorts = true
	subjectAddress, contacted := virtual.MakeAddress(2), map[netip.AddrPort]bool{}
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		contacted[packet.To] = contacted[packet.To] || packet.From == subjectAddress
		if packet.To != subjectAddress || n.isPassing(packet, contacted[packet.From]) {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	startPeer := func(index int, options Options) *testPeer {
		p := &testPeer{host: n.AddHost("peer", virtual.MakeAddress(index)), mux: new(rpc.Mux)}
		p.endpoint = transport.New(p.host, identity.NewKey(identity.Seed{byte(index)}), [32]byte{}, transport.Options{})
		p.endpoint.SetHandler(p.mux.Dispatch)
		p.host.SetReceiver(p.endpoint.Receive)
		p.Monitor = New(p.host, p.endpoint, p.mux, options)
		return p
	}
	for index := range 2 {
		n.servers = append(n.servers, startPeer(index, Options{PublicAddress: virtual.MakeAddress(index)}))
	}
	options.FindSeedPeers = func(int) []ring.Contact { return []ring.Contact{n.servers[0].contact, n.servers[1].contact} }
	if options.IsBootstrapAddress == nil {
		options.IsBootstrapAddress = func(address netip.AddrPort) bool { return address != subjectAddress }
	}
	n.subject = startPeer(2, options).Monitor
	return n
}

func passContacted(_ virtual.Packet, isContacted bool) bool { return isContacted }

func passAll(virtual.Packet, bool) bool { return true }

func (n *firewallNetwork) becomesReachable(timeout time.Duration) bool {
	return n.RunUntil(timeout, func() bool { return n.subject.contact.IsReachable() })
}

func TestContactFollowsTheFirewallWithoutUnmappedPeers(t *testing.T) {
	n := startFirewallNetwork(t, Options{}, passContacted)
	require.False(t, n.becomesReachable(time.Hour))
	require.Len(t, n.subject.contact.Relays, 2)
	n.isPassing = passAll
	require.True(t, n.becomesReachable(2*maxCheckInterval))
	n.isPassing = passContacted
	require.True(t, n.RunUntil(2*settledCheckInterval, func() bool { return len(n.subject.contact.Relays) == 2 }))
}

// refuseRelaying makes the servers relay for nobody, like a supervisor.
func (n *firewallNetwork) refuseRelaying() {
	for _, server := range n.servers {
		rpc.Handle(server.mux, func(request *rpc.Request, _ *message.RelayRequest) { request.Reply(&message.RelayReply{}) })
	}
}

// A firewall that filters only by remote host passes all ports of both servers.
func TestPeerThatWasRelayedClaimsItsAddressOnlyAfterALongOutageOfAllRelays(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true}, passAll)
	require.False(t, n.becomesReachable(time.Hour))
	n.refuseRelaying()
	require.False(t, n.becomesReachable(maxRelayOutage))
	require.True(t, n.becomesReachable(2*time.Minute))
}

func isNeverLocal(netip.Addr) bool { return false }

func TestBootstrapPeerBehindAOneToOneNATClaimsItsAddress(t *testing.T) {
	options := Options{WasRelayed: true, IsLocalAddress: isNeverLocal, IsBootstrapAddress: func(netip.AddrPort) bool { return true }}
	require.True(t, startFirewallNetwork(t, options, passAll).becomesReachable(decisionTimeout))
}

// An address-restricted NAT passes all ports of both servers.
func TestNewPortsConfirmNoTranslatedAddress(t *testing.T) {
	n := startFirewallNetwork(t, Options{IsLocalAddress: isNeverLocal}, passAll)
	require.False(t, n.becomesReachable(time.Hour))
}

func TestDialBackFromTheObserversOwnPortIsNoEvidence(t *testing.T) {
	n := startFirewallNetwork(t, Options{}, passContacted)
	liar := n.servers[0]
	rpc.Handle(liar.mux, func(request *rpc.Request, _ *message.DialRequest) {
		liar.endpoint.Send(ring.Contact{ID: request.From, Address: request.Address}, &message.DialBack{})
		request.Reply(&message.DialReply{Dialed: true})
	})
	require.False(t, n.becomesReachable(time.Hour))
}
