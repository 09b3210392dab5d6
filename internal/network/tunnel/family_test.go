package tunnel

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/testnet/virtual"
)

func makeIPv4Address(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(index + 1)}), 4000)
}

// addIPv6Address lets p accept streams at an IPv6 address too.
func (p *testProcess) addIPv6Address(index int) netip.AddrPort {
	address := makeIPv6Address(index)
	p.network.processes[address] = p
	p.transport.ServeIPv6Address(func() netip.AddrPort { return address })
	return address
}

func TestIPv6OnlyProcessUsesPeersWithBothFamiliesAsGateways(t *testing.T) {
	n := newTestNetwork(t, makeIPv4Address)
	bootstrap, ipv4Peers, dualStackPeers := n.addPeers(1)[0], n.addPeers(20), n.addPeers(gatewayCount)
	n.parameters.Bootstrap = []ring.Contact{{Address: bootstrap.host.Address()}, {Address: bootstrap.addIPv6Address(1000)}}
	for index, peer := range dualStackPeers {
		peer.addIPv6Address(1001 + index)
	}
	n.makeAddress = makeIPv6Address
	client, ipv6Peer := n.addProcess(RoleClient), n.addProcess(RolePeer)
	require.Len(t, client.ping(ipv6Peer), 1, "an IPv6 datagram must not end the fallback")
	require.Len(t, client.ping(ipv4Peers...), len(ipv4Peers))
	assert.True(t, client.IsActive())

	for _, peer := range dualStackPeers {
		n.RunFor(ipv6QueryInterval)
		require.Len(t, client.ping(peer), 1)
	}
	n.RunFor(ipv6QueryInterval)
	require.ElementsMatch(t, dualStackPeers, client.listGateways())
	bootstrap.host.Kill()
	assert.Len(t, client.ping(ipv4Peers...), len(ipv4Peers))
}

func TestIPv6AnswerNamesOnlyAPublicAddressOfTheQueriedPeer(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	queried, pool := netip.MustParseAddrPort("198.18.0.1:1"), n.addBlockedClient().client.pool
	for _, address := range []string{"[::1]:1", "[fd00::1]:1", "[fe80::1]:1", "[100::1]:1", "198.18.0.3:1"} {
		pool.handleIPv6Answer(queried, netip.MustParseAddrPort(address))
	}
	pool.handleIPv6Answer(queried, netip.AddrPort{})
	assert.Zero(t, n.dialCount)
	pool.handleIPv6Answer(queried, makeIPv6Address(7))
	pool.handleIPv6Answer(queried, makeIPv6Address(8))
	assert.Equal(t, 1, n.dialCount)
}

// The bootstrap peer forwards everything, and adds an unsealed answer with its own addresses in the name of each destination.
func TestGatewayCannotNameFurtherGateways(t *testing.T) {
	n := newTestNetwork(t, makeIPv4Address)
	bootstrap, peers := n.addPeers(1)[0], n.addPeers(2*gatewayCount)
	n.parameters.Bootstrap = []ring.Contact{{Address: bootstrap.host.Address()}, {Address: bootstrap.addIPv6Address(1000)}}
	n.makeAddress = makeIPv6Address
	client := n.addProcess(RoleClient)
	for index, peer := range peers {
		require.Len(t, client.ping(peer), 1)
		const unsealedAnswerForm = 0x2e
		answer := wire.Append([]byte{unsealedAnswerForm}, &message.IPv6Address{Address: bootstrap.addIPv6Address(2000 + index)})
		client.client.pool.streams[0].HandleFrame((&envelope{kind: packet.FormAddressed, address: peer.host.Address(), datagram: answer}).encode())
		n.RunFor(ipv6QueryInterval)
	}
	assert.Empty(t, client.listGateways())
}
