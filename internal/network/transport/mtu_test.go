package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// dropLargeDatagrams emulates a tunnel in front of p that silently drops datagrams above maxSize.
func (n *testNetwork) dropLargeDatagrams(p *testPeer, maxSize int) {
	n.shouldDrop = func(sent virtual.Packet) bool {
		return len(sent.Payload) > maxSize && (sent.From == p.host.Address() || sent.To == p.host.Address())
	}
}

func TestCallsWorkOnAPathThatDropsLargeDatagrams(t *testing.T) {
	for _, maxSize := range []int{720, 1096, 1172} {
		for _, sizes := range [][2]int{{10, 1130}, {1130, 10}, {10, 5000}, {5000, 10}, {60_000, 60_000}} {
			for _, isRelayed := range []bool{false, true} {
				n, client, _, _, contact := newRelayedSetup(t, sizes[1])
				if !isRelayed {
					contact = n.addPeer(sizes[1]).getContact()
				}
				n.dropLargeDatagrams(client, maxSize)
				result := n.runCall(client, contact, newPayload(sizes[0]), rpc.CallOptions{Timeout: 15 * time.Second, ReplySize: sizes[1]})
				assert.NoError(t, result.err, "limit %d, sizes %v, relayed %t", maxSize, sizes, isRelayed)
			}
		}
	}
}

func TestLowMTUAccessLinkIsDetectedOnceForAllPeers(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, options := n.addPeer(0), rpc.CallOptions{Once: true, ReplySize: 1000, Timeout: time.Second}
	n.dropLargeDatagrams(client, 800)
	for _, expected := range []error{rpc.ErrTimeout, rpc.ErrTimeout, nil, nil} {
		assert.Equal(t, expected, n.runCall(client, n.addPeer(990).getContact(), &message.Ack{}, options).err)
		n.RunFor(2 * time.Second)
	}
}

// addFastPeer is addPeer for a peer whose probes have shown a fast uplink.
func (n *testNetwork) addFastPeer(replySize int) *testPeer {
	p := n.addPeer(replySize)
	p.uplink.pacer.AddSample(0, 1000, 0, 0)
	p.uplink.pacer.AddSample(0, 1000, 0, 0)
	return p
}

func TestOnlyStateTransfersGetWideFragments(t *testing.T) {
	for isBulk, expectedSize := range map[bool]int{false: packet.MaxSize, true: packet.MaxWideSize} {
		for replySize := 1000; replySize < 4200; replySize += 7 {
			n := newTestNetwork(t, 1)
			require.NoError(t, n.runCall(n.addPeer(0), n.addFastPeer(replySize).getContact(), &message.Ack{}, rpc.CallOptions{Bulk: isBulk}).err)
			largest := slices.MaxFunc(n.packets, func(a, b virtual.Packet) int { return len(a.Payload) - len(b.Payload) })
			require.LessOrEqual(t, len(largest.Payload), expectedSize)
			require.True(t, replySize < 2000 || len(largest.Payload) > expectedSize-150, "reply of %d bytes, largest datagram %d", replySize, len(largest.Payload))
		}
	}
}

func TestStateTransfersWorkOnAPathThatDropsWideFragments(t *testing.T) {
	for _, maxSize := range []int{720, packet.MaxSize, packet.MaxWideSize - 20} {
		for replySize := 1400; replySize < 30_000; replySize += replySize / 7 {
			n := newTestNetwork(t, 1)
			client := n.addPeer(0)
			n.dropLargeDatagrams(client, maxSize)
			result := n.runCall(client, n.addFastPeer(replySize).getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true, Timeout: 15 * time.Second})
			assert.NoError(t, result.err, "limit %d, reply of %d bytes", maxSize, replySize)
			assert.Equal(t, maxSize < packet.MaxSize, client.mtu.failureCount > 0, "limit %d, reply of %d bytes", maxSize, replySize)
		}
	}
}

func TestAccessLinkThatDropsWideFragmentsIsDetectedOnceForAllPeers(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, options := n.addPeer(0), rpc.CallOptions{Bulk: true, Timeout: 3 * testRTT / 2}
	n.dropLargeDatagrams(client, packet.MaxSize)
	for _, expected := range []error{rpc.ErrTimeout, rpc.ErrTimeout, nil, nil} {
		server := n.addFastPeer(10_000)
		n.runCall(server, client.getContact(), &message.Ping{}, rpc.CallOptions{})
		assert.Equal(t, expected, n.runCall(client, server.getContact(), &message.Ack{}, options).err)
	}
}

func TestRandomLossKeepsFullDatagrams(t *testing.T) {
	n := newTestNetwork(t, 1)
	client := n.addPeer(0)
	n.lossShare = 0.05
	for range 50 {
		server := n.addPeer(5000)
		for range 10 {
			n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true})
		}
		n.RunFor(time.Minute)
		assert.False(t, client.hasLowMTU(client.links.find(server.Self())))
	}
}
