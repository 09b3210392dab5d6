package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// requireReadOnly expects the only group that runs to serve the saved records, and to refuse a write.
func (n *testNetwork) requireReadOnly() {
	n.T.Helper()
	n.RunFor(2 * time.Minute)
	n.Client.Router.Add(ring.Countersign(cluster.SupervisorKey, n.WaitUntilHealthy(5 * time.Minute)[0]))
	n.RequireAllSaved()
	n.requireNoWrite()
}

func TestNewcomersDoNotLiftTheFenceOfAReplacedQuorum(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7)
	n.resetWithout(6, interruptions["pause"])
	n.RunFor(time.Minute)
	for _, peer := range n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])[:3] {
		cluster.CrashPeers([]*testPeer{peer})
		n.Client.Router.Add(ring.Countersign(cluster.SupervisorKey, n.WaitUntilHealthy(5 * time.Minute)[0]))
	}
	n.RunFor(5 * time.Minute)
	n.RequireAllSaved()
	n.requireNoWrite()
}

// Such a newcomer has restarted since its invitation, or its learner has expired.
func TestNewcomersWithoutAnInvitationDoNotLiftTheFenceOfAReplacedQuorum(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	n.resetWithout(0, interruptions["pause"])
	n.RunFor(time.Minute)
	n.AddPeers(3)
	n.moveSlots(n.WaitUntilHealthy(time.Minute)[0], n.Peers[14:])
	n.requireReadOnly()
}

func TestMembersThatMissTwoEpochsDoNotLiftTheFenceOfAReplacedQuorum(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	n.resetWithout(0, interruptions["pause"])
	for _, lateMembers := range [][]*testPeer{n.Peers[:2], n.Peers[2:4]} {
		n.RunFor(time.Minute)
		config := n.WaitUntilHealthy(time.Minute)[0]
		resume := interruptions["restart"](n, lateMembers)
		for range 2 {
			config = n.SendDecision(config)
			n.RunFor(40 * time.Second)
		}
		resume()
	}
	n.requireReadOnly()
}

func TestLearnersThatWereSuspendedDoNotLiftTheFenceOfAReplacedQuorum(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7)
	var learners []*testPeer
	var config *ring.Config
	n.resetWithout(6, func(n *testNetwork, peers []*testPeer) func() {
		config = n.WaitUntilHealthy(time.Minute)[0]
		learners = n.ListSparePeers(config)[:3]
		for _, member := range n.ListMembers(config) {
			for _, learner := range learners {
				contact := ring.Contact{ID: learner.Key.ID(), Address: learner.Host.Address()}
				member.Transport.Send(contact, &message.Invitation{Tag: message.NewTag(config.Hash())})
			}
		}
		n.RunFor(5 * time.Second)
		return interruptions["suspend"](n, peers)
	})
	n.moveSlots(config, learners)
	n.requireReadOnly()
}

func TestRecoveredGroupThatWasIsolatedDuringItsCopiesSavesNoWrite(t *testing.T) {
	slowtest.Skip(t)
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 2*time.Hour)
	members := n.ListMembers(n.Client.Router.Routes()[0].Config())
	n.SupervisorHost.Kill()
	resume := interruptions["isolation"](n, members)
	n.RunFor(5 * time.Minute)
	resume()
	n.RunFor(time.Minute)
	require.True(t, slices.ContainsFunc(newcomers, (*testPeer).VotesPartially))
	n.RequireAllSaved()
	require.Error(t, n.Put(cluster.BuildName(0)), "the group has saved a write, although its range may have been reset")
	n.RestartSupervisor()
	n.writeWhenWritable(time.Minute)
}

// The lease of the lower half says nothing about a reset of the upper half.
func TestMergeDoesNotLiftTheFenceOfOneHalf(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 1)
	// The leases from the supervisor, which hold for both halves, end meanwhile.
	n.RunFor(n.Parameters.Timing.GetWriteLease())
	resume := interruptions["pause"](n, n.ListMembers(configs[1]))
	n.RunFor(time.Minute)
	resume()
	n.RunFor(time.Minute)
	n.OrderMerges(n.WaitUntilHealthy(time.Minute))
	n.WaitUntilHealthy(10*time.Minute, cluster.HasGroupCount(1))
	n.RequireAllSaved()
	for index := range cluster.RecordCount {
		if name := cluster.BuildName(index); configs[1].Prefix.Contains(cluster.DeriveKey(name)) {
			require.Error(t, n.Put(name))
		}
	}
	n.RestartSupervisor()
	n.writeWhenWritable(time.Minute)
}
