package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// No process stops. Resigned members count towards the loss of a quorum, so the arbiter orders a recovery without them.
func TestKnownBugDrainingAWholeGroupStopsItsReads(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 2)
	n.AddPeers(7)
	n.RunFor(time.Second)
	drained := configs[2]
	members, spares := n.ListMembers(drained), n.ListSparePeers(configs...)
	require.True(t, drained.Prefix.Contains(cluster.DeriveKey(cluster.BuildName(0))))
	n.StoreRecords(members, 800, 4000)
	n.delayCopies(spares, time.Minute)
	n.SendList(drained, ring.ResizeNone, spares)
	for _, peer := range members {
		peer.SetClientOnly(true)
	}
	var maxDuration time.Duration
	for deadline := n.Now() + 2*time.Minute; n.Now() < deadline; n.RunFor(time.Second) {
		maxDuration = max(maxDuration, n.measureRead(n.Client, 2*time.Minute))
	}
	expectSlowRead(t, maxDuration, 65*time.Second)
	require.Positive(t, n.FindMaxGeneration())
	require.Zero(t, cluster.CountMembers(n.FindHealthyGroup(drained.Prefix), members))
	n.ServeFor(time.Second)
}
