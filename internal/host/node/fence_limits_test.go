package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Each of the next tests breaks one assumption of spec/fence.pml.

func TestKnownBugReplacedGroupThatIsCutOffAsAWholeSavesWrites(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	newPeers := n.resetWithout(0, func(n *testNetwork, peers []*testPeer) func() {
		isInside := cluster.CollectAddresses(peers)
		isInside[n.MakeAddress(1)] = true
		n.DropPackets(func(from, to netip.AddrPort) bool { return isInside[from] != isInside[to] })
		return func() {}
	})
	n.expectWriteOfAReplacedQuorum(newPeers)
}

func TestKnownBugReplacedGroupThatWasFrozenWithItsClocksSavesWrites(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	newPeers := n.resetWithout(0, func(_ *testNetwork, peers []*testPeer) func() {
		return stopHosts(peers, (*virtual.Host).SuspendAllClocks)
	})
	n.expectWriteOfAReplacedQuorum(newPeers)
}

// A disk image, or a directory that the supervisor has left for a copy, passes for the current store.
func TestKnownBugSupervisorFromADiskImageLetsAReplacedGroupSaveWrites(t *testing.T) {
	slowtest.Skip(t)
	n := startResettableGroup(t, 7, cluster.DisableRotation)
	original := n.SupervisorDisk.Snapshot()
	newPeers := n.resetWithout(0, interruptions["restart"])
	n.SupervisorDisk.Crash()
	n.SupervisorDisk.Restore(original)
	n.RestartSupervisor()
	n.expectWriteOfAReplacedQuorum(newPeers)
}

// expectWriteOfAReplacedQuorum has the bound that the old group gives way once it reaches newPeers.
func (n *testNetwork) expectWriteOfAReplacedQuorum(newPeers []*testPeer) {
	n.RunFor(time.Minute)
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(n.T, "the old group has saved a write", func(t require.TestingT) {
		require.Error(t, err, "the old group has saved a write")
	}, func() {
		n.EndPartition()
		n.RestartSupervisor()
		n.RestartPeers(newPeers)
		n.RunFor(n.Parameters.Timing.Lease)
		require.NotZero(n.T, n.WaitUntilHealthy(time.Minute)[0].Era)
		n.writeWhenWritable(time.Minute)
		n.RequireAllSaved()
	})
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
