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
)

// The group of the other range is cut off during the reset, and renews its own leases. In the control it is down instead.
func TestGroupThatMissedAResetConfirmsNoOutdatedSupervisor(t *testing.T) {
	slowtest.Skip(t)
	for name, isCutOff := range map[string]bool{"cut off": true, "control": false} {
		t.Run(name, func(t *testing.T) { checkConfirmationByAnotherGroup(t, isCutOff) })
	}
}

// startTwoRangesWithRootKey returns two groups without a common member. The first of configs holds name.
func startTwoRangesWithRootKey(t *testing.T) (n *testNetwork, name string, configs []*ring.Config) {
	n = &testNetwork{cluster.Start(t, cluster.Options{
		PeerCount: 8, GroupSize: 4, Depth: 1, RootKey: cluster.RootKey.ID(),
		AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation},
	})}
	configs, name = n.SeparateGroups(), cluster.BuildName(0)
	if !configs[0].Prefix.Contains(cluster.DeriveKey(name)) {
		slices.Reverse(configs)
	}
	return n, name, configs
}

func checkConfirmationByAnotherGroup(t *testing.T, isCutOff bool) {
	n, name, configs := startTwoRangesWithRootKey(t)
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
	require.Error(t, n.Put(name), "the old group has saved a write")

	n.RestartPeers(newPeers)
	n.RunFor(n.Parameters.Timing.Lease)
	require.NotZero(t, n.FindHealthyGroup(configs[0].Prefix).Era)
	n.Reset(newPeers[0].Parameters.Resets, configs[0].Prefix, 1)
	n.writeWhenWritable(time.Minute)
	n.RequireAllSaved()
}

func TestKnownBugRestoredSupervisorGrantsNoLeaseWhileAnotherRangeIsDown(t *testing.T) {
	slowtest.Skip(t)
	n, name, configs := startTwoRangesWithRootKey(t)
	restarted, down := n.ListMembers(configs[0]), n.ListMembers(configs[1])
	cluster.CrashPeers(down)
	n.RestoreSupervisor(store.Snapshot{})
	n.RunFor(n.Parameters.Timing.Lease)
	require.NoError(t, n.Put(name))
	cluster.CrashPeers(restarted)
	n.RestartPeers(restarted)
	n.RunFor(n.Parameters.Timing.Lease)
	err := n.Put(name)
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) { require.NoError(t, err) }, func() { require.NoError(t, n.Get(name).Err) })
}
