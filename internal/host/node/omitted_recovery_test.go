package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// One of the four ready members crashes as soon as all have signed the first plan with omissions. The other three promise to it, and
// so are no longer sources for the unready newcomers.
func TestKnownBugPlanWithOmissionsWaitsForAReadyMajority(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 48, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	isSurvivor, isCutOff, hasOmissions := cluster.CollectAddresses(members[3:]), map[netip.AddrPort]bool{}, false
	n.DropPackets(func(from, to netip.AddrPort) bool { return isCutOff[from] || isCutOff[to] })
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest {
			hasOmissions = hasOmissions || len(request.Predecessors) < int(request.Config.Generation) && request.HasMajority()
			for _, member := range request.Config.Members {
				isCutOff[member.Address] = !isSurvivor[member.Address]
			}
		}
		return false
	}
	cluster.CrashPeers(members[:3])
	require.True(t, n.RunUntil(time.Hour, func() bool { return hasOmissions }))

	cluster.CrashPeers(members[3:4])
	n.RestartPeers(members[:3])
	n.EndPartition()
	n.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isComparison := m.(*message.SummaryRequest)
		return isComparison && !slices.Contains(members, peer)
	}
	n.RunFor(3 * time.Minute)
	n.IsCallDropped = nil
	n.RunFor(10 * time.Minute)
	n.expectUnreadable(func() {
		require.EqualValues(t, ring.MaxPredecessors, n.FindMaxGeneration(), "unready members have proven the plan")
		n.RestartPeers(members[3:4])
		n.WaitUntilHealthy(2 * time.Minute)
		n.ServeFor(time.Second)
	})
}
