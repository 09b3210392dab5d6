package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestHalvesWithoutACommonMemberMergeWithoutARecovery(t *testing.T) {
	slowtest.Skip(t)
	for name, lossDuration := range map[string]time.Duration{"no loss": 0, "first notifications lost": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n, configs := startDisjointGroups(t, 1)
			isMerged := func(status group.Status) bool { return status.Config.Origin == ring.OriginMerge }
			isLossy := lossDuration > 0
			n.IsWithheld = func(_ *testPeer, m message.Message) bool {
				update, isUpdate := m.(*message.Update)
				return isLossy && isUpdate && len(update.Related) > 0 && n.hasFrozenLowerHalf()
			}
			n.OrderMerges(configs)
			require.True(t, n.RunUntil(5*time.Minute, func() bool { return n.HasMembership(isMerged) }))
			n.RunFor(lossDuration)
			isLossy = false
			require.Zero(t, n.WaitUntilHealthy(3*time.Second, cluster.HasGroupCount(1))[0].Generation)
			n.ServeFor(time.Second)
		})
	}
}

func (n *testNetwork) hasFrozenLowerHalf() bool {
	return n.HasMembership(func(status group.Status) bool { return status.Config.MergePrepared && status.State == "frozen" })
}

func TestStalledMergeWithAnUpperHalfThatHasJustMergedIsRecovered(t *testing.T) {
	n, configs := startDisjointGroups(t, 2)
	n.OrderMerges(configs)
	halves := n.WaitUntilHealthy(5*time.Minute, cluster.HasGroupCount(2))
	n.OrderMerges(halves[:1])
	halves = n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].MergePrepared })
	require.Equal(t, ring.OriginMerge, halves[1].Origin)

	var request *message.OrderRequest
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		switch m := m.(type) {
		case *message.OrderRequest:
			if m.Stalled.Config().MergePrepared {
				request = m
			}
		case *message.Describe:
			// The lower half does not learn the predecessors of the upper half.
			return m.Tag == message.NewTag(halves[1].Hash())
		}
		// The lower half may change its members before it decides the merge.
		return cluster.CarriesCheckpointVote(m) && n.HasMembership(func(status group.Status) bool { return status.Config.Prefix.Length == 0 })
	}
	n.SendDecision(halves[1], func(next *ring.Config) { next.Origin = ring.OriginMergeRelease })
	require.True(t, n.RunUntil(3*time.Minute, func() bool { return request != nil }))
	require.Contains(t, request.Config.Predecessors, halves[1].Hash())
	n.SendOrder(request.Succession)
	n.IsWithheld = nil
	n.WaitUntilHealthy(time.Minute, cluster.HasGroupCount(1))
	n.ServeFor(time.Second)
}

func TestUpperHalfServesAgainAlthoughTheLowerHalfIsLostAfterTheRelease(t *testing.T) {
	slowtest.Skip(t)
	for name, isSuccessorLost := range map[string]bool{"lower half": false, "its decided successor": true} {
		t.Run(name, func(t *testing.T) {
			n, configs := startDisjointGroups(t, 2)
			n.OrderMerges(configs[:1])
			lower := n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].MergePrepared })[0]
			if members := n.ListMembers(lower); isSuccessorLost {
				n.SendDecision(lower, func(next *ring.Config) {
					next.Members = cluster.ToMembers(members)
					for slot := range 4 {
						next.Members[slot].ID = identity.NewKey(identity.Seed{100, byte(slot)}).ID()
					}
				})
			} else {
				cluster.CrashPeers(members[:4])
			}
			n.SendDecision(configs[1], func(next *ring.Config) { next.Origin = ring.OriginMergeRelease })
			n.RunFor(time.Minute)
			recovered := n.FindHealthyGroup(configs[1].Prefix)

			// The lower half is still committed to the merge.
			n.OrderMerges([]*ring.Config{recovered})
			n.RunFor(30 * time.Second)
			n.FindHealthyGroup(recovered.Prefix)
			for index := range cluster.RecordCount {
				if name := cluster.BuildName(index); recovered.Prefix.Contains(cluster.DeriveKey(name)) {
					require.Equal(t, n.Saved[name], string(n.Get(name).Record.Value))
					require.NoError(t, n.Put(name))
				}
			}
		})
	}
}

func TestMergeThatNoMemberCanDescribeCompletes(t *testing.T) {
	n, configs := startDisjointGroups(t, 1)
	n.OrderMerges(configs[:1])
	halves := n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].MergePrepared })
	// The lower half knows as little as after a restart between its precommits and the decision.
	n.SendDecision(halves[0], func(next *ring.Config) {
		next.Origin, next.Prefix, next.MergePrepared = ring.OriginMerge, next.Prefix.Parent(), false
		next.Epoch, next.Predecessors = next.Epoch+halves[1].Epoch, append(next.Predecessors, halves[1].Hash())
	})
	require.Zero(t, n.WaitUntilHealthy(20*time.Second, cluster.HasGroupCount(1))[0].Generation)
	n.ServeFor(time.Second)
}

func TestUpperHalfThatHasSignedARecoveryPlanMergesWithoutARecovery(t *testing.T) {
	n, configs := startDisjointGroups(t, 1)
	n.AddPeers(3)
	lower, upper := configs[0], configs[1]
	n.SendList(lower, ring.ResizeMerge, n.ListMembers(lower))
	require.True(t, n.RunUntil(5*time.Minute, func() bool {
		return n.HasMembership(func(status group.Status) bool { return status.Config.MergePrepared && status.State == "active" })
	}))
	absent, isRequested := n.ListMembers(upper)[:3], false
	cluster.CrashPeers(absent)
	n.SendList(upper, ring.ResizeMerge, n.Peers[14:])
	n.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		_, isRequest := m.(*message.OrderRequest)
		isRequested = isRequested || isRequest
		return isRequest
	}
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return isRequested }))
	n.RestartPeers(absent)
	n.RunFor(30 * time.Second)
	n.IsCallDropped = nil
	require.Zero(t, n.WaitUntilHealthy(5*time.Minute, cluster.HasGroupCount(1))[0].Generation)
	n.ServeFor(time.Second)
}
