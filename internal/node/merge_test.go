package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// sendList gives the members of config a new list, which repeats candidates.
func (n *testNetwork) sendList(config *ring.Config, resize ring.Resize, candidates []*testPeer) {
	list := &ring.CandidateList{Prefix: config.Prefix, Number: uint64(n.WallTime().UnixMilli()), Size: uint8(config.Size()), Resize: resize}
	for index := range list.ReserveStart() + len(candidates) {
		peer := candidates[index%len(candidates)]
		list.Candidates = append(list.Candidates, ring.Contact{ID: peer.key.ID(), Address: peer.host.Address()})
	}
	list.Sign(n.parameters.ID, supervisorKey)
	n.sendToRange(config.Prefix.FirstKey(), &message.Assignment{Proof: ring.Countersign(supervisorKey, config), List: list})
}

// startDisjointGroups returns a network without a supervisor, in which no peer holds two slots.
func startDisjointGroups(t *testing.T, depth uint8) (*testNetwork, []*ring.Config) {
	const groupSize = 7
	n := startNetwork(t, groupSize<<depth, groupSize, depth, disableResizes)
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	for index, config := range n.waitUntilHealthy(time.Second) {
		n.sendDecision(config, func(next *ring.Config) { next.Members = toMembers(n.peers[index*groupSize:][:groupSize]) })
	}
	n.RunFor(2 * time.Minute)
	return n, n.waitUntilHealthy(time.Second)
}

func (n *testNetwork) hasMembership(matches func(group.Status) bool) bool {
	return slices.ContainsFunc(n.peers, func(peer *testPeer) bool {
		return peer.host.IsRunning() && slices.ContainsFunc(peer.Groups.Statuses(), matches)
	})
}

func (n *testNetwork) orderMerges(configs []*ring.Config) {
	for _, config := range configs {
		n.sendList(config, ring.ResizeMerge, n.listMembers(config))
	}
}

func TestHalvesWithoutACommonMemberMergeWithoutARecovery(t *testing.T) {
	for name, lossDuration := range map[string]time.Duration{"no loss": 0, "first notifications lost": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n, configs := startDisjointGroups(t, 1)
			isMerged := func(status group.Status) bool { return status.Config.Origin == ring.OriginMerge }
			isLossy := lossDuration > 0
			n.isWithheld = func(_ *testPeer, m message.Message) bool {
				update, isUpdate := m.(*message.Update)
				return isLossy && isUpdate && len(update.Related) > 0 && n.hasFrozenLowerHalf()
			}
			n.orderMerges(configs)
			require.True(t, n.RunUntil(5*time.Minute, func() bool { return n.hasMembership(isMerged) }))
			n.RunFor(lossDuration)
			isLossy = false
			require.Zero(t, n.waitUntilHealthy(3*time.Second, hasGroupCount(1))[0].Generation)
			n.serveFor(time.Second)
		})
	}
}

func (n *testNetwork) hasFrozenLowerHalf() bool {
	return n.hasMembership(func(status group.Status) bool { return status.Config.MergePrepared && status.State == "frozen" })
}

func TestStalledMergeWithAnUpperHalfThatHasJustMergedIsRecovered(t *testing.T) {
	n, configs := startDisjointGroups(t, 2)
	n.orderMerges(configs)
	halves := n.waitUntilHealthy(5*time.Minute, hasGroupCount(2))
	n.orderMerges(halves[:1])
	halves = n.waitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].MergePrepared })
	require.Equal(t, ring.OriginMerge, halves[1].Origin)

	var request *message.OrderRequest
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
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
		return carriesCheckpointVote(m) && n.hasMembership(func(status group.Status) bool { return status.Config.Prefix.Length == 0 })
	}
	n.sendDecision(halves[1], func(next *ring.Config) { next.Origin = ring.OriginMergeRelease })
	require.True(t, n.RunUntil(3*time.Minute, func() bool { return request != nil }))
	require.Contains(t, request.Config.Predecessors, halves[1].Hash())
	n.sendOrder(request.Succession)
	n.isWithheld = nil
	n.waitUntilHealthy(time.Minute, hasGroupCount(1))
	n.serveFor(time.Second)
}

func TestUpperHalfServesAgainAlthoughTheLowerHalfIsLostAfterTheRelease(t *testing.T) {
	for name, isSuccessorLost := range map[string]bool{"lower half": false, "its decided successor": true} {
		t.Run(name, func(t *testing.T) {
			n, configs := startDisjointGroups(t, 2)
			n.orderMerges(configs[:1])
			lower := n.waitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].MergePrepared })[0]
			if members := n.listMembers(lower); isSuccessorLost {
				n.sendDecision(lower, func(next *ring.Config) {
					next.Members = toMembers(members)
					for slot := range 4 {
						next.Members[slot].ID = identity.NewKey(identity.Seed{100, byte(slot)}).ID()
					}
				})
			} else {
				crashPeers(members[:4])
			}
			n.sendDecision(configs[1], func(next *ring.Config) { next.Origin = ring.OriginMergeRelease })
			n.RunFor(time.Minute)
			recovered := n.findHealthyGroup(configs[1].Prefix)

			// The lower half is still committed to the merge.
			n.orderMerges([]*ring.Config{recovered})
			n.RunFor(30 * time.Second)
			n.findHealthyGroup(recovered.Prefix)
			for index := range recordCount {
				if name := buildName(index); recovered.Prefix.Contains(deriveKey(name)) {
					require.Equal(t, n.saved[name], string(n.get(name).Record.Value))
					require.NoError(t, n.put(name))
				}
			}
		})
	}
}

func TestMergeThatNoMemberCanDescribeCompletes(t *testing.T) {
	n, configs := startDisjointGroups(t, 1)
	n.orderMerges(configs[:1])
	halves := n.waitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].MergePrepared })
	// The lower half knows as little as after a restart between its precommits and the decision.
	n.sendDecision(halves[0], func(next *ring.Config) {
		next.Origin, next.Prefix, next.MergePrepared = ring.OriginMerge, next.Prefix.Parent(), false
		next.Epoch, next.Predecessors = next.Epoch+halves[1].Epoch, append(next.Predecessors, halves[1].Hash())
	})
	require.Zero(t, n.waitUntilHealthy(20*time.Second, hasGroupCount(1))[0].Generation)
	n.serveFor(time.Second)
}

func TestUpperHalfThatHasSignedARecoveryPlanMergesWithoutARecovery(t *testing.T) {
	n, configs := startDisjointGroups(t, 1)
	n.addPeers(3)
	lower, upper := configs[0], configs[1]
	n.sendList(lower, ring.ResizeMerge, n.listMembers(lower))
	require.True(t, n.RunUntil(5*time.Minute, func() bool {
		return n.hasMembership(func(status group.Status) bool { return status.Config.MergePrepared && status.State == "active" })
	}))
	absent, isRequested := n.listMembers(upper)[:3], false
	crashPeers(absent)
	n.sendList(upper, ring.ResizeMerge, n.peers[14:])
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		_, isRequest := m.(*message.OrderRequest)
		isRequested = isRequested || isRequest
		return isRequest
	}
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return isRequested }))
	n.restartPeers(absent)
	n.RunFor(30 * time.Second)
	n.isCallDropped = nil
	require.Zero(t, n.waitUntilHealthy(5*time.Minute, hasGroupCount(1))[0].Generation)
	n.serveFor(time.Second)
}
