package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// A merge discards the Order of the upper half. The three members that have missed the recovery would prove a conflicting successor
// with one colluder.
func TestArbiterGivesNoConflictingOrderFromBeforeAMergeAndANewSplit(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 1)
	r := &conflictingRequests{testNetwork: n, stalled: configs[0]}
	r.signRequests()
	n.AddPeers(10)
	spares, absent := n.ListSparePeers(configs...), n.ListMembers(r.stalled)[:3]
	cluster.CrashPeers(absent)
	n.SendList(r.stalled, ring.ResizeNone, spares[:3])
	n.OrderMerges(n.WaitUntilHealthy(2*time.Minute, hasGeneration(0, 1)))
	merged := n.WaitUntilHealthy(5*time.Minute, cluster.HasGroupCount(1))[0]
	n.SendList(merged, ring.ResizeSplit, n.ListMembers(merged))
	upper := n.WaitUntilHealthy(time.Minute, cluster.HasGroupCount(2))[1]
	arbiters := spares[3:]
	r.other = n.SendDecision(upper, func(next *ring.Config) { next.Members = cluster.ToMembers(arbiters) })
	n.RunFor(2 * time.Minute)

	// The new members of the arbiter lose their routes.
	cluster.CrashPeers(arbiters)
	n.RestartPeers(arbiters)
	n.RunFor(20 * time.Second)
	for _, peer := range arbiters {
		require.Nil(t, peer.Router.Find(r.stalled.Prefix.FirstKey()))
	}
	require.Empty(t, r.requestOrder(r.second, time.Minute))

	// A request of the lower half itself is ordered.
	r.stalled = n.FindHealthyGroup(r.stalled.Prefix)
	r.signRequests()
	require.Equal(t, []ring.Hash{r.first.Config.Hash()}, r.requestOrder(r.first, time.Minute))
}
