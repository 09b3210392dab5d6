package nat

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/link"
)

// startWithOneRelay returns a network whose seed peers are a supervisor and a bootstrap peer, so that nobody can dial back.
func startWithOneRelay(t *testing.T) (n *testNetwork, relay *testPeer) {
	n = newTestNetwork(t, 1, 1)
	supervisor := n.addEndpoint(link.Public)
	ServeDialBacks(supervisor.host, supervisor.endpoint, supervisor.mux)
	n.seedPeers = append(n.seedPeers, ring.Contact{ID: supervisor.endpoint.Self(), Address: supervisor.link.Address()})
	return n, n.peers[0]
}

func (n *testNetwork) addUndialedPeer() *testPeer {
	p := n.addPeer(link.PortRestricted)
	p.options.IsBootstrapAddress = func(netip.AddrPort) bool { return true }
	return p
}

func TestPeerClaimsNoAddressWhileItsRelaysAreDown(t *testing.T) {
	n, relay := startWithOneRelay(t)
	p := n.addUndialedPeer()
	require.True(t, n.RunUntil(time.Minute, func() bool { return len(p.contact.Relays) == 1 }))
	relay.host.Suspend()
	require.False(t, n.RunUntil(10*time.Minute, func() bool { return p.contact.IsReachable() }))
	relay.host.Resume()
	require.True(t, n.RunUntil(time.Minute, func() bool { return len(p.contact.Relays) == 1 }))
}

func TestPeerClaimsNoAddressWhileAllRelaysAreFull(t *testing.T) {
	n, relay := startWithOneRelay(t)
	for index := range maxRelayClients {
		source := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(index)}), 32)
		relay.clients.admitClient(relayClient{id: identity.ID{1, byte(index)}, source: source})
	}
	p := n.addUndialedPeer()
	require.False(t, n.RunUntil(relayClientLifetime, func() bool { return p.contact.IsReachable() }))
	require.True(t, n.RunUntil(maxCheckInterval, func() bool { return len(p.contact.Relays) == 1 }))
}
