package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// mergeAndCrashMember merges two groups without a supervisor, and crashes a member. Both lists name running spare peers,
// and that of the half newerIndex has the higher number. candidates are the running members and the spare peers.
func mergeAndCrashMember(t *testing.T, newerIndex int) (n *testNetwork, merged *ring.Config, candidates []*testPeer) {
	n, configs := startDisjointGroups(t, 1)
	n.AddPeers(3)
	spares := n.ListSparePeers(configs...)
	for _, config := range []*ring.Config{configs[1-newerIndex], configs[newerIndex]} {
		n.SendList(config, ring.ResizeMerge, slices.Concat(n.ListMembers(config), spares))
		n.RunFor(10 * time.Millisecond)
	}
	merged = n.WaitUntilHealthy(5*time.Minute, cluster.HasGroupCount(1))[0]
	members := n.ListMembers(merged)
	cluster.CrashPeers(members[:1])
	n.RunFor(5 * time.Minute)
	return n, merged, slices.Concat(members[1:], spares)
}

func TestMergedGroupReplacesAMemberFromTheListOfItsLowerHalf(t *testing.T) {
	slowtest.Skip(t)
	n, _, _ := mergeAndCrashMember(t, 0)
	require.Len(t, n.ListHealthyGroups(), 1)
}

// The merged configuration has the list number of the upper half, and its members hold only the list of the lower one.
func TestKnownBugMergedGroupReplacesNoMemberWithoutTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	n, merged, candidates := mergeAndCrashMember(t, 1)
	knownbug.ExpectFailure(t, "keeps its dead member", func(t require.TestingT) {
		require.Len(t, n.ListHealthyGroups(), 1, "the merged group keeps its dead member")
	}, func() {
		n.ServeFor(time.Second)
		n.SendList(merged, ring.ResizeNone, candidates)
		n.WaitUntilHealthy(time.Minute)
	})
}
