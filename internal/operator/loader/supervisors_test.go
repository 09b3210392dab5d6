package loader_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func startSupervisedOperator(t *testing.T, supervisorCount int) *operator {
	o := newOperator(cluster.Start(t, cluster.Options{
		PeerCount: 30, GroupSize: groupSize, SupervisorCount: supervisorCount, RootKey: cluster.RootKey.ID(),
		AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation},
	}))
	o.RunFor(time.Minute)
	return o
}

func TestResetOfAServingRangeNeedsOnlyOneSupervisor(t *testing.T) {
	slowtest.Skip(t)
	o := startSupervisedOperator(t, 3)
	o.SupervisorHost.Kill()
	o.runAtStep(loader.StepStart, o.ExtraSupervisors[0].Host.Kill)
	o.requireReset(loader.Request{Prefixes: wholeRing}, loader.OutcomeComplete)
	o.ServeFor(time.Second)
}

func TestResetWithMembersGoneSignsNothingWithoutEverySupervisor(t *testing.T) {
	slowtest.Skip(t)
	o := startSupervisedOperator(t, 3)
	o.ExtraSupervisors[1].Host.Kill()
	err := o.runReset(loader.Request{Prefixes: wholeRing, MembersGone: true})
	require.ErrorIs(t, err, loader.ErrUnavailable)
	require.ErrorContains(t, err, "remove-supervisor")
	require.Nil(t, o.file.Resets)
}

func TestResetWithAnOutdatedFileNeedsNoRemovedSupervisor(t *testing.T) {
	slowtest.Skip(t)
	o := startSupervisedOperator(t, 2)
	removed := o.ExtraSupervisors[0]
	removed.Host.Kill()
	update := &ring.NetworkUpdate{
		Revision: o.Parameters.Revision + 1, RootKey: cluster.RootKey.ID(), PreviousSupervisorKeys: []identity.ID{removed.Key.ID()},
		SupervisorKey: o.Parameters.Supervisor.ID, SupervisorAddress: o.Parameters.Supervisor.Address.String(),
	}
	update.Sign(o.Parameters.ID, cluster.RootKey)
	require.True(t, o.Parameters.ApplyUpdate(update))
	o.RestartSupervisor()
	cluster.CrashPeers(o.Peers)
	o.AddPeers(30)
	o.requireReset(discardRequest, loader.OutcomeDiscarded)
}

// The old group and one supervisor, which renews its write leases, are cut off just before the reset is signed.
func TestRangeDoesNotOpenWhileASupervisorLacksTheReset(t *testing.T) {
	slowtest.Skip(t)
	o := startSupervisedOperator(t, 3)
	source := o.exportNetwork()
	isInside := cluster.CollectAddresses(o.listMembers(0))
	isInside[o.ExtraSupervisors[1].Contact.Address], isInside[o.MakeAddress(1)] = true, true
	o.runAtStep(loader.StepSign, func() {
		o.DropPackets(func(from, to netip.AddrPort) bool { return isInside[from] != isInside[to] })
	})
	o.startReset(buildRestore(source))
	o.RunFor(10 * time.Minute)
	o.WriteAll()
	o.EndPartition()
	require.True(t, o.waitForExit())
	o.requireOutcomes(loader.OutcomeComplete)
	o.RequireAllSaved()
}

func TestShardedNetworkIsRestoredFromAnArchiveAndTheKeys(t *testing.T) {
	slowtest.Skip(t)
	o := startSupervisedOperator(t, 6)
	source := o.exportNetwork()
	cluster.CrashPeers(o.Peers)
	o.RestoreSupervisor(store.Snapshot{})
	for _, extra := range o.ExtraSupervisors {
		extra.Disk = nil
		o.StartSupervisor(extra)
	}
	o.AddPeers(30)
	o.requireReset(buildRestore(source), loader.OutcomeRollback)
	o.ServeFor(time.Second)
	o.StopPeers(o.listMembers(0)[:3])
	o.WaitUntilHealthy(time.Minute)
}
