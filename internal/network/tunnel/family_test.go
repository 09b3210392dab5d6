package tunnel

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

// addIPv6Address lets p accept streams at an IPv6 address too.
func (p *testProcess) addIPv6Address(index int) netip.AddrPort {
	address := makeIPv6Address(index)
	p.network.processes[address], p.options.GetIPv6Address = p, func() netip.AddrPort { return address }
	return address
}

func TestIPv6OnlyProcessUsesPeersWithBothFamiliesAsGateways(t *testing.T) {
	n := newTestNetwork(t, func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(index + 1)}), 4000)
	})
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
	queried, other := netip.MustParseAddrPort("198.18.0.1:1"), netip.MustParseAddrPort("198.18.0.2:1")
	stream := &outgoingStream{pool: n.addBlockedClient().client.pool}
	stream.queried = queried
	stream.handleIPv6Answer(other, makeIPv6Address(7))
	for _, address := range []string{"[::1]:1", "[fd00::1]:1", "[fe80::1]:1", "[100::1]:1", "198.18.0.3:1"} {
		stream.handleIPv6Answer(queried, netip.MustParseAddrPort(address))
	}
	assert.Zero(t, n.dialCount)
	stream.handleIPv6Answer(queried, makeIPv6Address(7))
	stream.handleIPv6Answer(queried, makeIPv6Address(8))
	assert.Equal(t, 1, n.dialCount)
}
