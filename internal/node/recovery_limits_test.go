package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// These tests show the open bugs of recovery. A group of 7 has a quorum of 5, a majority of 4 and a fault limit of 2.

// expectUnreadable marks the loss of the first record as a known bug.
func (n *testNetwork) expectUnreadable() {
	result := n.get(buildName(0))
	knownbug.ExpectFailure(n.t, "unavailable", func(t require.TestingT) { require.NoError(t, result.Err) })
}

// The survivors cannot tell whether the successor has saved writes. See spec/ordered_successor.pml.
func TestKnownBugMajorityStaysUnavailableWithoutAMajorityOfItsOrderedSuccessor(t *testing.T) {
	n := startNetwork(t, 20, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(stalled)
	returning, leaving := members[:3], members[3:5]
	crashPeers(returning)
	var successor *ring.Config
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest {
			successor = request.Config
		}
		return false
	}
	require.True(t, n.RunUntil(time.Minute, func() bool { return hasPromised(members, stalled) }))
	lost := slices.DeleteFunc(n.listMembers(successor), func(peer *testPeer) bool { return slices.Contains(members, peer) })
	n.restartPeers(returning)
	crashPeers(slices.Concat(lost, leaving))
	require.Equal(t, stalled.Quorum(), countRunning(members))
	n.RunFor(20 * time.Minute)
	n.expectUnreadable()

	n.restartPeers(leaving)
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
}

// Two colluders are within the fault limit, but a recovery from four members tolerates only one.
func TestKnownBugColludersHideASavedWriteInARecovery(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	holders, colluders, absent := members[:3], members[3:5], members[5:]
	images := []store.Snapshot{colluders[0].disk.Snapshot(), colluders[1].disk.Snapshot()}
	crashPeers(absent)
	require.NoError(t, n.put(buildName(0)))
	crashPeers(slices.Concat(holders, colluders))
	for index, peer := range colluders {
		peer.disk.Restore(images[index])
	}
	n.restartPeers(slices.Concat(colluders, absent))
	n.waitUntilHealthy(3 * time.Minute)
	result := n.get(buildName(0))
	require.NoError(t, result.Err)
	knownbug.ExpectFailure(t, "an older version", func(t require.TestingT) {
		require.Equal(t, n.saved[buildName(0)], string(result.Record.Value), "the read returned an older version")
	})
}

// Only the supervisor admits peers, and a group can take only the candidates in its list.
func TestKnownBugRangeIsLostIfAllListedPeersLeaveWhileTheSupervisorIsDown(t *testing.T) {
	n := startNetwork(t, 10, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	for _, peer := range slices.Clone(n.peers) {
		n.addPeers(1)
		n.stopPeers([]*testPeer{peer})
		n.RunFor(5 * time.Minute)
	}
	n.restartSupervisor()
	n.RunFor(30 * time.Minute)
	n.expectUnreadable()
}

// The attacker drops the datagrams between the members and all honest candidates, which looks like their departure.
func TestKnownBugAttackerThatDropsInvitationsSelectsTheCandidates(t *testing.T) {
	n := startNetwork(t, 40, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	config := n.waitUntilHealthy(time.Second)[0]
	spares := n.listSparePeers(config)
	honest, colluders := spares[:30], spares[30:]
	isHonestCandidate := collectAddresses(honest)
	n.dropPackets(func(_, to netip.AddrPort) bool { return isHonestCandidate[to] })
	for range colluders {
		n.sendList(config, ring.ResizeNone, spares)
		n.RunFor(3 * time.Minute)
		config = n.waitUntilHealthy(time.Minute)[0]
	}
	knownbug.ExpectFailure(t, "colluders in", func(t require.TestingT) {
		require.LessOrEqual(t, countMembers(config, colluders), config.FaultLimit(), "colluders in %s", config.Ref)
	})
}

// The sixth member suspects nobody, so it signs the plan of neither side.
func TestKnownBugMajorityThatNeedsABridgingMemberWaitsForThePartitionToEnd(t *testing.T) {
	n := startNetwork(t, 20, 10, 0, disableResizes)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	isSmallSide, bridge := collectAddresses(members[6:]), members[5].host.Address()
	n.dropPackets(func(from, to netip.AddrPort) bool {
		return isSmallSide[from] != isSmallSide[to] && from != bridge && to != bridge
	})
	n.RunFor(5 * time.Minute)
	recoveredGeneration := n.findMaxGeneration()
	knownbug.ExpectFailure(t, "was not recovered", func(t require.TestingT) {
		require.Positive(t, recoveredGeneration, "the majority was not recovered")
	})
	n.endPartition()
	n.waitUntilHealthy(2 * time.Minute)
	n.requireAllSaved()
}
