package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/invariant"
	"pollen.example/pollen/internal/testnet/simulate"
)

func TestColluderCannotInjectRecordsThroughStateTransfer(t *testing.T) {
	n := startNetwork(t, 20, 16, 0, shortenLists, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	faulty := n.listMembers(n.waitUntilHealthy(time.Minute)[0])[0]
	crashPeers([]*testPeer{faulty})
	faulty.host = n.AddHost("colluder", faulty.host.Address())
	colluder, err := simulate.StartPeer(simulate.PeerOptions{
		Host: faulty.host, Disk: faulty.disk, IsColluder: true, Monitor: invariant.NewMonitor(n.Now),
		Node: node.Options{Network: n.parameters, PublicAddress: faulty.host.Address()},
	})
	require.NoError(t, err)
	faulty.Node = colluder.Node
	colluder.Colluder.SetPlan(adversary.Plan{Strategies: []string{"injected_records"}})

	n.serveFor(5 * time.Minute)
	require.Greater(t, colluder.Colluder.Counts()["injected_records"], uint64(20))
	for _, peer := range n.peers {
		require.LessOrEqual(t, peer.Status().RecordCount, uint64(recordCount))
	}
}
