package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The order names an earlier one, of which only four members of seven hear. One of those promises, and is no source.
func TestMembersThatMissedAnOrderAreSourcesOfItsRecovery(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 14, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	members, newcomers := n.ListMembers(stalled), n.ListSparePeers(stalled)[:3]
	unproven := cluster.BuildRecovery(stalled).Config
	unproven.Members = slices.Concat(stalled.Members[:4], cluster.ToMembers(newcomers))
	n.IsCallDropped = func(_ *testPeer, receiver ring.Contact, m message.Message) bool {
		_, isComparison := m.(*message.SummaryRequest)
		return isComparison && receiver.ID == members[0].Key.ID()
	}
	isNewcomer := cluster.CollectAddresses(newcomers)
	n.DropPackets(func(_, to netip.AddrPort) bool { return isNewcomer[to] })
	plan := cluster.BuildRecovery(stalled, unproven)
	n.SendOrder(plan)
	n.RunFor(2 * time.Second)
	require.Equal(t, plan.Config.Generation, n.FindMaxGeneration(), "the recovery is proven")
	n.EndPartition()
	require.Equal(t, plan.Config.Ref, n.waitUntilActive(30*time.Second, members).Ref)
	n.IsCallDropped = nil
	n.ServeFor(time.Second)

	// A peer that is a member of nothing else must not keep the range for good.
	n.RunFor(10 * time.Minute)
	scope := statesync.Scope{Source: message.NewTag(unproven.Hash()), Successor: message.NewTag(plan.Config.Hash())}
	for _, peer := range newcomers {
		require.EqualValues(t, statesync.SourceRefused, peer.Groups.GetSourceState(nil, scope, stalled.Prefix), "peer %d keeps its membership", peer.Index)
	}
}
