package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// requireReadOnly expects the only group that runs to serve the saved records, and to refuse a write.
func (n *testNetwork) requireReadOnly() {
	n.t.Helper()
	n.RunFor(2 * time.Minute)
	n.client.Router.Add(ring.Countersign(supervisorKey, n.waitUntilHealthy(5 * time.Minute)[0]))
	n.requireAllSaved()
	require.Error(n.t, n.put(buildName(0)), "the old group has saved a write")
}

// Such a newcomer has restarted since its invitation, or its learner has expired.
func TestNewcomersWithoutAnInvitationDoNotEndTheWaitOfAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	n.reopenWithout(0, interruptions["pause"])
	n.RunFor(time.Minute)
	n.addPeers(3)
	n.moveSlots(n.waitUntilHealthy(time.Minute)[0], n.peers[14:])
	n.requireReadOnly()
}

func TestMembersThatMissTwoEpochsDoNotEndTheWaitOfAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	n.reopenWithout(0, interruptions["pause"])
	for _, lateMembers := range [][]*testPeer{n.peers[:2], n.peers[2:4]} {
		n.RunFor(time.Minute)
		config := n.waitUntilHealthy(time.Minute)[0]
		resume := interruptions["restart"](n, lateMembers)
		for range 2 {
			config = n.sendDecision(config)
			n.RunFor(40 * time.Second)
		}
		resume()
	}
	n.requireReadOnly()
}

func TestLearnersThatWereSuspendedDoNotEndTheWaitOfAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	var learners []*testPeer
	var config *ring.Config
	n.reopenWithout(6, func(n *testNetwork, peers []*testPeer) func() {
		config = n.waitUntilHealthy(time.Minute)[0]
		learners = n.listSparePeers(config)[:3]
		for _, member := range n.listMembers(config) {
			for _, learner := range learners {
				contact := ring.Contact{ID: learner.key.ID(), Address: learner.host.Address()}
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
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 2*time.Hour)
	members := n.listMembers(n.client.Router.Routes()[0].Config())
	n.supervisorHost.Kill()
	resume := interruptions["isolation"](n, members)
	n.RunFor(5 * time.Minute)
	resume()
	n.RunFor(time.Minute)
	require.True(t, slices.ContainsFunc(newcomers, (*testPeer).votesPartially))
	n.requireAllSaved()
	require.Error(t, n.put(buildName(0)), "the group has saved a write, although its range may have been reopened")
	n.restartSupervisor()
	n.writeWhenWritable(time.Minute)
}
