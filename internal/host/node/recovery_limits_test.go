package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// These tests show the open bugs of recovery. A group of 7 has a quorum of 5, a majority of 4 and a fault limit of 2.

// expectUnreadable marks the loss of the first record as a known bug, with bound.
func (n *testNetwork) expectUnreadable(bound func()) {
	result := n.Get(cluster.BuildName(0))
	knownbug.ExpectFailure(n.T, "unavailable", func(t require.TestingT) { require.NoError(t, result.Err) }, bound)
}

// The survivors cannot tell whether the successor has saved writes. See spec/ordered_successor.pml.
func TestKnownBugMajorityStaysUnavailableWithoutAMajorityOfItsOrderedSuccessor(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(stalled)
	returning, leaving := members[:3], members[3:5]
	cluster.CrashPeers(returning)
	var successor *ring.Config
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if request, isRequest := m.(*message.OrderRequest); isRequest {
			successor = request.Config
		}
		return false
	}
	require.True(t, n.RunUntil(time.Minute, func() bool { return hasPromised(members, stalled) }))
	lost := slices.DeleteFunc(n.ListMembers(successor), func(peer *testPeer) bool { return slices.Contains(members, peer) })
	n.RestartPeers(returning)
	cluster.CrashPeers(slices.Concat(lost, leaving))
	require.Equal(t, stalled.Quorum(), cluster.CountRunning(members))
	n.RunFor(20 * time.Minute)
	n.expectUnreadable(func() {
		n.RestartPeers(leaving)
		n.WaitUntilHealthy(5 * time.Minute)
		n.RequireAllSaved()
	})
}

// Two colluders are within the fault limit, but a recovery from four members tolerates only one.
func TestKnownBugColludersHideASavedWriteInARecovery(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	holders, colluders, absent := members[:3], members[3:5], members[5:]
	images := []store.Snapshot{colluders[0].Disk.Snapshot(), colluders[1].Disk.Snapshot()}
	previous := n.Saved[cluster.BuildName(0)]
	cluster.CrashPeers(absent)
	require.NoError(t, n.Put(cluster.BuildName(0)))
	cluster.CrashPeers(slices.Concat(holders, colluders))
	for index, peer := range colluders {
		peer.Disk.Restore(images[index])
	}
	n.RestartPeers(slices.Concat(colluders, absent))
	n.WaitUntilHealthy(3 * time.Minute)
	result := n.Get(cluster.BuildName(0))
	require.NoError(t, result.Err)
	knownbug.ExpectFailure(t, "an older version", func(t require.TestingT) {
		require.Equal(t, n.Saved[cluster.BuildName(0)], string(result.Record.Value), "the read returned an older version")
	}, func() {
		// Only the write that no honest survivor holds is lost.
		n.Saved[cluster.BuildName(0)] = previous
		n.RequireAllSaved()
	})
}

// Only the supervisor admits peers, and a group can take only the candidates in its list.
func TestKnownBugRangeIsLostIfAllListedPeersLeaveWhileTheSupervisorIsDown(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 10, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	for _, peer := range slices.Clone(n.Peers) {
		n.AddPeers(1)
		n.StopPeers([]*testPeer{peer})
		n.RunFor(5 * time.Minute)
	}
	n.RestartSupervisor()
	n.RunFor(30 * time.Minute)
	n.expectUnreadable(func() {
		require.Error(t, n.Put(cluster.BuildName(0)), "no empty group may take the range")
	})
}

// The attacker drops the datagrams between the members and all honest candidates, which looks like their departure.
func TestPlacementAssumesThatMembersReachHonestCandidates(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 40, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	config := n.WaitUntilHealthy(time.Second)[0]
	spares := n.ListSparePeers(config)
	honest, colluders := spares[:30], spares[30:]
	isHonestCandidate := cluster.CollectAddresses(honest)
	n.DropPackets(func(_, to netip.AddrPort) bool { return isHonestCandidate[to] })
	for range colluders {
		n.SendList(config, ring.ResizeNone, spares)
		n.RunFor(3 * time.Minute)
		config = n.WaitUntilHealthy(time.Minute)[0]
	}
	require.Greater(t, cluster.CountMembers(config, colluders), config.FaultLimit(), "colluders in %s", config.Ref)
	// Only the slots whose terms have ended are taken.
	require.LessOrEqual(t, cluster.CountMembers(config, colluders), config.Majority())
}

// The sixth member suspects nobody, so it signs the plan of neither side.
func TestKnownBugMajorityThatNeedsABridgingMemberWaitsForThePartitionToEnd(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 10, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	isSmallSide, bridge := cluster.CollectAddresses(members[6:]), members[5].Host.Address()
	n.DropPackets(func(from, to netip.AddrPort) bool {
		return isSmallSide[from] != isSmallSide[to] && from != bridge && to != bridge
	})
	n.RunFor(5 * time.Minute)
	recoveredGeneration := n.FindMaxGeneration()
	knownbug.ExpectFailure(t, "was not recovered", func(t require.TestingT) {
		require.Positive(t, recoveredGeneration, "the majority was not recovered")
	}, func() {
		n.EndPartition()
		n.WaitUntilHealthy(2 * time.Minute)
		n.RequireAllSaved()
	})
}
