package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Each of the next tests breaks one assumption of spec/fence.pml, and shows that the guarantee ends there.

func TestResetAssumesThatTheMembersAreNotConnectedToEachOther(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	n.resetWithout(0, func(n *testNetwork, peers []*testPeer) func() {
		isInside := cluster.CollectAddresses(peers)
		isInside[n.MakeAddress(1)] = true
		n.DropPackets(func(from, to netip.AddrPort) bool { return isInside[from] != isInside[to] })
		return func() {}
	})
	n.requireWriteOfAReplacedQuorum()
}

func TestResetAssumesThatAPausedMemberHasARunningClock(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	n.resetWithout(0, func(_ *testNetwork, peers []*testPeer) func() {
		return stopHosts(peers, (*virtual.Host).SuspendAllClocks)
	})
	n.requireWriteOfAReplacedQuorum()
}

// The network file is outdated, and the peers that know the reset stay down for longer than the supervisor waits.
func TestResetAssumesThatANewSupervisorStoreCanRelearnIt(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	n.resetWithout(0, interruptions["restart"])
	n.RestoreSupervisor(store.Snapshot{})
	n.RunFor(2 * n.Parameters.Timing.Lease)
	n.requireWriteOfAReplacedQuorum()
}

// A disk image, or a directory that the supervisor has left for a copy, passes for the current store.
func TestResetAssumesThatAnOutdatedSupervisorStoreHasTheNewestNetworkFile(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	original := n.SupervisorDisk.Snapshot()
	n.resetWithout(0, interruptions["restart"])
	n.SupervisorDisk.Crash()
	n.SupervisorDisk.Restore(original)
	n.RestartSupervisor()
	n.requireWriteOfAReplacedQuorum()
}

func (n *testNetwork) requireWriteOfAReplacedQuorum() {
	n.RunFor(time.Minute)
	require.NoError(n.T, n.Put(cluster.BuildName(0)), "the fence holds without this assumption: update the guarantees")
}

// Members behind NAT are isolated like this while their few relays are down.
func TestGroupThatWasCutOffForAMinuteWritesWithoutTheSupervisor(t *testing.T) {
	n := startResettableGroup(t, 7)
	n.SupervisorHost.Kill()
	resume := interruptions["isolation"](n, n.Peers)
	n.RunFor(time.Minute)
	resume()
	n.RunFor(5 * time.Minute)
	n.RequireAllSaved()
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(t, "timeout with 0 usable votes", func(t require.TestingT) {
		require.NoError(t, err, "the group refuses writes")
	}, func() {
		n.RestartSupervisor()
		n.writeWhenWritable(time.Minute)
	})
}
