package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/statesync"
)

// The order names an earlier one, of which only four members of seven hear. One of those promises, and is no source.
func TestMembersThatMissedAnOrderAreSourcesOfItsRecovery(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, disableResizes, disableRotation)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	members, newcomers := n.listMembers(stalled), n.listSparePeers(stalled)[:3]
	unproven := buildRecovery(stalled).Config
	unproven.Members = slices.Concat(stalled.Members[:4], toMembers(newcomers))
	n.isCallDropped = func(_ *testPeer, receiver ring.Contact, m message.Message) bool {
		_, isComparison := m.(*message.SummaryRequest)
		return isComparison && receiver.ID == members[0].key.ID()
	}
	isNewcomer := collectAddresses(newcomers)
	n.dropPackets(func(_, to netip.AddrPort) bool { return isNewcomer[to] })
	plan := buildRecovery(stalled, unproven)
	n.sendOrder(plan)
	n.RunFor(2 * time.Second)
	require.Equal(t, plan.Config.Generation, n.findMaxGeneration(), "the recovery is proven")
	n.endPartition()
	require.Equal(t, plan.Config.Ref, n.waitUntilActive(30*time.Second, members).Ref)
	n.isCallDropped = nil
	n.serveFor(time.Second)

	// A peer that is a member of nothing else must not keep the range for good.
	n.RunFor(10 * time.Minute)
	scope := statesync.Scope{Source: message.NewTag(unproven.Hash()), Successor: message.NewTag(plan.Config.Hash())}
	for _, peer := range newcomers {
		require.EqualValues(t, statesync.SourceRefused, peer.Groups.GetSourceState(nil, scope, stalled.Prefix), "peer %d keeps its membership", peer.index)
	}
}
