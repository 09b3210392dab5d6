package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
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

// The group of the other range is cut off during the reset, and renews its own leases. In the control it is down instead.
func TestKnownBugGroupThatMissedAResetConfirmsAnOutdatedSupervisor(t *testing.T) {
	slowtest.Skip(t)
	for name, isCutOff := range map[string]bool{"cut off": true, "control": false} {
		t.Run(name, func(t *testing.T) { checkConfirmationByAnotherGroup(t, isCutOff) })
	}
}

func checkConfirmationByAnotherGroup(t *testing.T, isCutOff bool) {
	n := &testNetwork{cluster.Start(t, cluster.Options{
		PeerCount: 8, GroupSize: 4, Depth: 1, RootKey: cluster.RootKey.ID(),
		AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation},
	})}
	configs, name := n.SeparateGroups(), cluster.BuildName(0)
	if !configs[0].Prefix.Contains(cluster.DeriveKey(name)) {
		slices.Reverse(configs)
	}
	replaced, uninformed := n.ListMembers(configs[0]), n.ListMembers(configs[1])
	n.RestartSupervisor()
	n.RunFor(n.Parameters.Timing.Lease)
	cluster.CrashPeers(replaced)
	if isCutOff {
		isInside := cluster.CollectAddresses(uninformed)
		n.DropPackets(func(from, to netip.AddrPort) bool { return isInside[from] != isInside[to] })
	} else {
		cluster.CrashPeers(uninformed)
	}
	n.AddPeers(8)
	n.RunFor(30 * time.Minute)
	newPeers := n.resetRangeAndStopOthers(configs[0].Prefix, n.Peers[:8])
	n.RestoreSupervisor(store.Snapshot{})
	n.EndPartition()
	n.RestartPeers(replaced)
	if !isCutOff {
		n.RestartPeers(uninformed)
	}
	n.RunFor(n.Parameters.Timing.Lease)
	err := n.Put(name)
	requireRefusal := func(t require.TestingT) { require.Error(t, err, "the old group has saved a write") }
	if !isCutOff {
		requireRefusal(t)
		return
	}
	knownbug.ExpectFailure(t, "the old group has saved a write", requireRefusal, func() {
		n.RestartPeers(newPeers)
		n.RunFor(n.Parameters.Timing.Lease)
		require.NotZero(t, n.FindHealthyGroup(configs[0].Prefix).Era)
		n.writeWhenWritable(time.Minute)
		n.RequireAllSaved()
	})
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
