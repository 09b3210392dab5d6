package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

func TestOutdatedOrderForTheParentDoesNotWidenTheRecoveryOfAHalf(t *testing.T) {
	n := startNetwork(t, 14, 7, 1, shortenLists)
	n.addPeers(40)
	var parent *ring.Config
	var halves []*ring.Config
	require.True(t, n.RunUntil(20*time.Minute, func() bool {
		for _, peer := range n.peers {
			parent, halves = nil, nil
			for _, status := range peer.Groups.Statuses() {
				if status.Config.Origin == ring.OriginSplit && status.Active {
					halves = append(halves, status.Config)
				}
			}
			for _, status := range peer.Groups.Statuses() {
				if len(halves) == 2 && status.Config.Hash() == halves[0].Predecessors[0] && status.Config.Hash() == halves[1].Predecessors[0] {
					parent = status.Config
					return true
				}
			}
		}
		return false
	}))
	n.supervisorHost.Kill()
	n.RunFor(time.Second)

	successor := *parent
	successor.Origin, successor.Generation, successor.Epoch = ring.OriginRecovery, parent.Generation+1, halves[0].Epoch+1
	successor.Predecessors = []ring.Hash{parent.Hash(), halves[0].Hash(), halves[1].Hash()}
	n.sendToRange(parent.Prefix.FirstKey(), &message.Description{
		Succession: ring.Succession{Config: &successor, Predecessors: []*ring.Config{parent, halves[0], halves[1]}},
		Order:      ring.SignOrder(supervisorKey, &successor, 0),
	})
	n.RunFor(time.Second)

	requested := map[keyspace.Prefix]bool{}
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest {
			requested[request.Config.Prefix] = true
		}
		return false
	}
	crashPeers(n.listMembers(parent)[:parent.FaultLimit()+1])
	n.RunFor(2 * time.Minute)
	require.True(t, requested[halves[0].Prefix] || requested[halves[1].Prefix])
	require.False(t, requested[parent.Prefix])
}
