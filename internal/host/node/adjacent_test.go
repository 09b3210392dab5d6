package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// stallAdjacentRanges takes the quorum of the first stalledCount of four disjoint groups of seven. The supervisor is
// down, and no copy ends for copyDuration.
func stallAdjacentRanges(t *testing.T, stalledCount int, copyDuration time.Duration) (*testNetwork, []*ring.Config) {
	n, configs := startDisjointGroups(t, 2)
	n.AddPeers(24)
	n.RunFor(time.Second)
	spares := n.ListSparePeers(configs...)
	for _, config := range configs[:stalledCount] {
		n.StoreRecords(n.ListMembers(config), 800, 4000)
	}
	for index, config := range configs[:stalledCount] {
		cluster.CrashPeers(n.ListMembers(config)[:3])
		n.SendList(config, ring.ResizeNone, spares[8*index:][:8])
	}
	n.delayCopies(spares, copyDuration)
	return n, configs[:stalledCount]
}

// findRecovery returns the newest recovery of the range of stalled in which a running member answers reads, or nil.
func (n *testNetwork) findRecovery(stalled *ring.Config) (recovered *ring.Config) {
	n.HasMembership(func(status group.Status) bool {
		isRecovery := status.Config.Prefix == stalled.Prefix && status.Config.Origin == ring.OriginRecovery
		if isRecovery && (status.State == "ready" || status.State == "active") && (recovered == nil || status.Config.Supersedes(recovered.Ref)) {
			recovered = status.Config
		}
		return false
	})
	return recovered
}

func (n *testNetwork) isActive(config *ring.Config) bool {
	return n.HasMembership(func(status group.Status) bool { return status.Config.Ref == config.Ref && status.Active })
}

func TestAdjacentRangesAreRecoveredBeforeAnyCopyEnds(t *testing.T) {
	slowtest.Skip(t)
	n, stalled := stallAdjacentRanges(t, 3, 3*time.Minute)
	timeout := time.Minute
	for _, config := range slices.Backward(stalled) {
		n.WaitUntil(timeout, func() bool { return n.findRecovery(config) != nil })
		timeout = 15 * time.Second
	}
	n.RunFor(5 * time.Second)
	n.ServeFor(time.Second)
	for _, config := range stalled {
		require.False(t, n.isActive(n.findRecovery(config)), "the copies of %s have ended", config.Prefix)
		require.False(t, n.HasMembership(func(status group.Status) bool { return status.Config.Supersedes(n.findRecovery(config).Ref) }))
	}

	// Each arbiter then decides the order that it has given.
	configs := n.WaitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[1].Order != nil && configs[2].Order != nil })
	for index, config := range stalled {
		require.Equal(t, config.Prefix, configs[index+1].Order.Successor.Prefix)
		require.Equal(t, configs[index].Generation, configs[index+1].Order.Successor.Generation)
	}
	n.ServeFor(time.Second)
}

// signEarlyOrder returns two ranges of which the second has ordered the recovery of the first during its own copies, and
// a function that lists the members that have published their signature of that order.
func signEarlyOrder(t *testing.T) (n *testNetwork, stalled, recovered []*ring.Config, listSigners func() []*testPeer) {
	n, stalled = stallAdjacentRanges(t, 2, 45*time.Second)
	var signedSlots ring.Slots
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if update, isUpdate := m.(*message.Update); isUpdate {
			for _, statement := range update.Statements {
				if statement.Kind == ring.ClaimOrder {
					signedSlots = signedSlots.With(int(statement.Slot))
				}
			}
			for _, certificate := range update.Certificates {
				if certificate.Kind == ring.ClaimOrder {
					signedSlots |= certificate.Signers
				}
			}
		}
		return false
	}
	n.WaitUntil(90*time.Second, func() bool { return n.findRecovery(stalled[0]) != nil })
	recovered = []*ring.Config{n.findRecovery(stalled[0]), n.findRecovery(stalled[1])}
	require.False(t, n.isActive(recovered[1]))
	isOther := func(peer *testPeer) bool { return !signedSlots.Has(recovered[1].FindSlot(peer.Key.ID())) }
	return n, stalled, recovered, func() []*testPeer { return slices.DeleteFunc(n.ListMembers(recovered[1]), isOther) }
}

func TestSecondRecoveryOfAnArbiterCarriesItsEarlyOrder(t *testing.T) {
	slowtest.Skip(t)
	n, stalled, recovered, _ := signEarlyOrder(t)
	var survivors []*testPeer
	for _, peer := range n.ListMembers(recovered[1]) {
		if stalled[1].FindSlot(peer.Key.ID()) < 0 {
			cluster.CrashPeers([]*testPeer{peer})
		} else {
			survivors = append(survivors, peer)
		}
	}
	// The signed order is durable.
	cluster.CrashPeers(survivors)
	n.RestartPeers(survivors)
	// They have no route to their arbiter.
	n.RestartSupervisor()
	configs := n.WaitUntilHealthy(10 * time.Minute)
	require.EqualValues(t, 2, configs[1].Generation)
	require.Equal(t, recovered[0].Hash(), configs[1].Order.SuccessorHash)
	n.RequireAllSaved()
}

func TestSignersOfAnEarlyOrderPromiseToNoRecoveryWithoutIt(t *testing.T) {
	slowtest.Skip(t)
	n, stalled, recovered, listSigners := signEarlyOrder(t)
	require.GreaterOrEqual(t, len(listSigners()), recovered[1].Quorum())
	plan := cluster.BuildRecovery(stalled[1], recovered[1])
	plan.Config.Members = recovered[1].Members
	description := &message.Description{Succession: plan, Order: n.ForgeArbiterOrder(plan)}
	for slot := range recovered[1].Members {
		n.Client.Transport.Send(recovered[1].Contact(slot), description)
	}
	n.RunFor(5 * time.Second)
	require.True(t, hasPromised(n.Peers, stalled[1]))
	require.False(t, hasPromised(listSigners(), recovered[1]))

	// The next plan replaces that one too, and has the order.
	configs := n.WaitUntilHealthy(10 * time.Minute)
	require.Equal(t, recovered[0].Hash(), configs[1].Order.SuccessorHash)
	n.RequireAllSaved()
}

func TestArbiterGivesNoSecondEarlyOrderForAConflictingPlan(t *testing.T) {
	slowtest.Skip(t)
	n, stalled, recovered, _ := signEarlyOrder(t)
	r := &conflictingRequests{testNetwork: n, stalled: stalled[0], other: recovered[1]}
	r.signRequests()
	r.first.Succession = ring.Succession{Config: recovered[0], Predecessors: stalled[:1]}
	r.second.Permit = ring.SignPermit(n.SupervisorKey, r.second.Config, 0)
	require.Equal(t, []ring.Hash{recovered[0].Hash()}, r.requestOrder(r.second, 5*time.Minute))
}

func TestRingOfEightGroupsThatAllStallIsRecoveredWithinTwoMinutes(t *testing.T) {
	slowtest.Skip(t)
	n, _ := startDisjointGroups(t, 3)
	n.AddPeers(40)
	n.RestartSupervisor()
	n.RunFor(20 * time.Minute)
	configs := n.WaitUntilHealthy(time.Minute)
	for _, config := range configs {
		n.crashDownTo(config, config.Majority(), configs)
	}
	deadline := n.Now() + 2*time.Minute
	for _, config := range configs {
		n.WaitUntil(deadline-n.Now(), func() bool { return hasRecovered(n.Peers, config) })
	}
	n.WaitUntilHealthy(5 * time.Minute)
	n.ServeFor(time.Second)
}

// Groups of seven reach ring.MaxProofNesting. Full groups reach the limit on the size first.
func TestKnownBugLongChainOfStalledRangesWaitsForTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 14, 7, 4, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	n.AddPeers(4)
	// All ranges but the last have the same members.
	shared, last, spares := n.Peers[:7], n.Peers[7:14], n.Peers[14:]
	stalled := n.WaitUntilHealthy(time.Second)
	for index, config := range stalled {
		members := shared
		if index == len(stalled)-1 {
			members = last
		}
		stalled[index] = n.SendDecision(config, func(next *ring.Config) { next.Members = cluster.ToMembers(members) })
		n.RunFor(2 * time.Second)
	}
	stalled = stalled[:len(stalled)-1]
	cluster.CrashPeers(shared[:3])
	for _, config := range stalled {
		n.SendList(config, ring.ResizeNone, spares)
		n.RunFor(time.Second)
	}
	countRecovered := func() int {
		isStalled := func(config *ring.Config) bool { return !hasRecovered(n.Peers, config) }
		return len(slices.DeleteFunc(slices.Clone(stalled), isStalled))
	}
	n.RunFor(3 * time.Minute)
	knownbug.ExpectFailure(t, "recovered ranges", func(t require.TestingT) {
		require.Equal(t, len(stalled), countRecovered(), "recovered ranges")
	}, func() {
		require.Equal(t, ring.MaxProofNesting, countRecovered())
		n.RestartSupervisor()
		n.WaitUntil(time.Minute, func() bool { return countRecovered() == len(stalled) })
		n.RunFor(10 * time.Second)
		n.RequireAllSaved()
	})
}
