package nat

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/link"
)

// A firewall leaves the address unchanged, and a member contacts all seed peers at its start, so none can dial it.
func TestRestartedFirewalledMemberKeepsItsRelays(t *testing.T) {
	n := newTestNetwork(t, 1, 4)
	p := n.addEndpoint(link.PortRestricted)
	for _, seedPeer := range n.seedPeers {
		p.endpoint.Call(seedPeer, &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
	}
	n.RunFor(time.Second)
	p.Monitor = New(p.host, p.endpoint, p.mux, Options{
		FindSeedPeers:  func(int) []ring.Contact { return n.seedPeers },
		IsLocalAddress: func(netip.Addr) bool { return true },
	})
	require.False(t, n.RunUntil(time.Minute, func() bool { return p.contact.IsReachable() }))
	require.True(t, n.pingFromNewClient(p))
}

// The router keeps the mappings of the previous process, which neither side remembers after a restart of both.
func TestRestartedRelayedMemberIgnoresDialBacksThroughOldMappings(t *testing.T) {
	n := newTestNetwork(t, 1, 12)
	p := n.addEndpoint(link.PortRestricted)
	var observed netip.AddrPort
	for _, seedPeer := range n.seedPeers {
		rpc.Call(p.endpoint, seedPeer, &message.Ping{}, rpc.CallOptions{}, func(pong *message.Pong, _ error) { observed = pong.Observed })
	}
	n.RunFor(time.Second)
	evidence := Evidence{Address: observed}
	for _, restarted := range n.peers {
		n.startEndpoint(restarted)
		options := Options{PublicAddress: restarted.link.Address()}
		if restarted == p {
			options = Options{FindSeedPeers: func(int) []ring.Contact { return n.seedPeers }, Evidence: evidence}
		}
		restarted.Monitor = New(restarted.host, restarted.endpoint, restarted.mux, options)
	}
	require.False(t, n.RunUntil(time.Minute, func() bool { return p.contact.IsReachable() }))
	require.True(t, n.pingFromNewClient(p))
}
