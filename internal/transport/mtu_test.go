package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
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

func TestNarrowAccessLinkIsDetectedOnceForAllPeers(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, options := n.addPeer(0), rpc.CallOptions{Once: true, ReplySize: 1000, Timeout: time.Second}
	n.dropLargeDatagrams(client, 800)
	for _, expected := range []error{rpc.ErrTimeout, rpc.ErrTimeout, nil, nil} {
		assert.Equal(t, expected, n.runCall(client, n.addPeer(990).getContact(), &message.Ack{}, options).err)
		n.RunFor(2 * time.Second)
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
		assert.False(t, client.hasNarrowPath(client.links.find(server.Self())))
	}
}
