package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/invariant"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestColluderCannotInjectRecordsThroughStateTransfer(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 16, 0, cluster.ShortenLists, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	faulty := n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])[0]
	cluster.CrashPeers([]*testPeer{faulty})
	faulty.Host = n.AddHost("colluder", faulty.Host.Address())
	colluder, err := simulate.StartPeer(simulate.PeerOptions{
		Host: faulty.Host, Disk: faulty.Disk, IsColluder: true, Monitor: invariant.NewMonitor(n.Now),
		Node: node.Options{Network: n.Parameters, PublicAddress: faulty.Host.Address()},
	})
	require.NoError(t, err)
	faulty.Node = colluder.Node
	colluder.Colluder.SetPlan(adversary.Plan{Strategies: []string{"injected_records"}})

	n.ServeFor(5 * time.Minute)
	require.Greater(t, colluder.Colluder.Counts()["injected_records"], uint64(20))
	for _, peer := range n.Peers {
		require.LessOrEqual(t, peer.Status().RecordCount, uint64(cluster.RecordCount))
	}
}
