package nat

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// convertFamily maps the IPv4 address of a virtual host to its IPv6 address, and back.
func convertFamily(address netip.AddrPort) netip.AddrPort {
	octets := address.Addr().As16()
	if address.Addr().Is6() {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(octets[12:])), address.Port())
	}
	copy(octets[:12], netip.MustParseAddr("2001:db8::").AsSlice())
	return netip.AddrPortFrom(netip.AddrFrom16(octets), address.Port())
}

// detectAmongDualStackSeedPeers returns the contact of host 0. Every second seed peer publishes IPv6.
func detectAmongDualStackSeedPeers(t *testing.T, seed uint64, hasIPv4 bool) ring.Contact {
	network := virtual.New(testseed.Get(t, seed))
	network.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if packet.To.Addr().Is6() {
			packet.From, packet.To = convertFamily(packet.From), convertFamily(packet.To)
		} else if !hasIPv4 && (packet.From == virtual.MakeAddress(0) || packet.To == virtual.MakeAddress(0)) {
			return
		}
		network.Deliver(virtual.DefaultDelay, packet)
	})
	startMonitor := func(index int, options Options) *Monitor {
		host, mux := network.AddHost(fmt.Sprint(index), virtual.MakeAddress(index)), new(rpc.Mux)
		endpoint := transport.New(host, identity.NewKey(identity.Seed{byte(index)}), [32]byte{}, transport.Options{})
		endpoint.SetHandler(mux.Dispatch)
		host.SetReceiver(endpoint.Receive)
		return New(host, endpoint, mux, options)
	}
	var seedPeers []ring.Contact
	for index := 1; index <= maxSeedPeers; index++ {
		address := virtual.MakeAddress(index)
		if index%2 == 0 {
			address = convertFamily(address)
		}
		seedPeers = append(seedPeers, startMonitor(index, Options{PublicAddress: address}).contact)
	}
	m := startMonitor(0, Options{FindSeedPeers: func(int) []ring.Contact { return seedPeers }})
	require.True(t, network.RunUntil(time.Minute, func() bool { return m.contact.IsReachable() }))
	return m.contact
}

func TestDualStackPeerPublishesIPv4AndOtherwiseIPv6(t *testing.T) {
	for seed := range uint64(5) {
		assert.Equal(t, virtual.MakeAddress(0), detectAmongDualStackSeedPeers(t, seed, true).Address)
		assert.Equal(t, convertFamily(virtual.MakeAddress(0)), detectAmongDualStackSeedPeers(t, seed, false).Address)
	}
}

func TestRecheckFindsANewPortMapping(t *testing.T) {
	n := newTestNetwork(t, 1, 60)
	p := n.addPeer(link.PortRestricted)
	n.RunFor(100 * time.Millisecond)
	p.SetMappedPort(p.link.Address().Port())
	require.True(t, n.RunUntil(decisionTimeout, func() bool { return p.isDetermined }))
	require.False(t, p.contact.IsReachable())
	p.link = link.New(n.topology, link.Profile{Site: p.site}, 1)
	assert.True(t, n.RunUntil(decisionTimeout, func() bool { return p.contact.IsReachable() }))
}

func TestTunnelledPeerIsNeverReachable(t *testing.T) {
	n := newTestNetwork(t, 1, 30)
	p := n.addPeer(link.Public)
	p.options.CannotAnswerCallers = func() bool { return true }
	require.True(t, n.RunUntil(decisionTimeout, func() bool { return p.isDetermined }))
	assert.Len(t, p.contact.Relays, ring.MaxRelays)
	assert.True(t, n.pingFromNewClient(p))
}
