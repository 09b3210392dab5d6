package tunnel

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/testnet/virtual"
)

func (n *testNetwork) addHomeProcess(role Role) *testProcess {
	p := n.addProcess(role)
	p.options.NeedsMapping = func(netip.Addr) bool { return true }
	return p
}

func TestProcessBehindNATReachesMorePeersThanItHasMappings(t *testing.T) {
	for _, burstSize := range []int{10, 100} {
		n := newTestNetwork(t, virtual.MakeAddress)
		peers, client := n.addPeers(maxMappings+100), n.addHomeProcess(RoleClient)
		for burst := range slices.Chunk(peers, burstSize) {
			startedAt := n.Now()
			require.Len(t, client.ping(burst...), len(burst))
			assert.LessOrEqual(t, n.Now()-startedAt, 6*oneWayDelay, "a handshake and a detour, but no retransmission")
		}
		assert.LessOrEqual(t, len(client.destinations)+n.dialCount, maxMappings)
		assert.False(t, client.IsActive())
		assert.Equal(t, []netip.AddrPort{client.host.Address()}, client.ping(n.supervisor))

		n.RunFor(2 * mappingLifetime)
		assert.Equal(t, []netip.AddrPort{client.host.Address()}, client.ping(peers[maxMappings]))
	}
}

func TestLimitHoldsWithoutGateways(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(maxMappings+100), n.addHomeProcess(RoleClient)
	for _, peer := range peers {
		peer.accept = nil
	}
	for burst := range slices.Chunk(peers, 100) {
		client.ping(burst...)
	}
	assert.LessOrEqual(t, len(client.destinations), maxUDPMappings)
	assert.Len(t, client.mappings.usedAt, maxStreamMappings)
	assert.Len(t, client.ping(peers[0], n.supervisor), 2)
}

func TestCallersCannotExceedTheLimit(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	home := n.addHomeProcess(RolePeer)
	for index, caller := range n.addPeers(maxMappings + 10) {
		require.Equal(t, index > maxUDPMappings, home.HasTooManyCallers())
		caller.Env.Send(home.host.Address(), []byte{byte(packet.FormProbe)})
		n.RunFor(3 * oneWayDelay)
	}
	assert.Len(t, home.destinations, maxUDPMappings)
	n.RunFor(mappingLifetime)
	assert.False(t, home.HasTooManyCallers())
}
