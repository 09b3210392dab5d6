package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// A group of 24 has a quorum of 17, a majority of 13 and a fault limit of 7.

func shortenLeases(timing *ring.Timing) { timing.Lease = time.Minute }

func (n *testNetwork) restoreSupervisorFromKey() {
	n.SupervisorHost.Kill()
	n.SupervisorDisk.Crash()
	n.SupervisorDisk.Restore(store.Snapshot{})
	n.RestartSupervisor()
}

// recoverRange runs the operator's command.
func (n *testNetwork) recoverRange(prefix keyspace.Prefix, promiseCount int) (err error) {
	isDone := false
	n.Supervisor.Recover(prefix, promiseCount, func(_ ring.Ref, result error) { err, isDone = result, true })
	require.True(n.T, n.RunUntil(time.Minute, func() bool { return isDone }))
	return err
}

// hasRecovered reports whether a running peer among peers holds a configuration that follows a recovery of stalled.
func hasRecovered(peers []*testPeer, stalled *ring.Config) bool {
	return slices.ContainsFunc(peers, func(peer *testPeer) bool {
		return peer.Host.IsRunning() && slices.ContainsFunc(peer.Groups.Statuses(), func(status group.Status) bool {
			return status.Config.Prefix.Overlaps(stalled.Prefix) && status.Config.Generation > stalled.Generation
		})
	})
}

// requireNoRecovery runs for duration, and requires that none of peers takes part in a recovery of stalled.
func (n *testNetwork) requireNoRecovery(duration time.Duration, peers []*testPeer, stalled *ring.Config) {
	n.T.Helper()
	for deadline := n.Now() + duration; n.Now() < deadline; n.RunFor(time.Second) {
		require.False(n.T, hasRecovered(peers, stalled), "%s was recovered at %s", stalled.Ref, n.Now())
	}
}

func TestFewerThanAMajorityIsRecoveredOnlyByTheOperator(t *testing.T) {
	slowtest.Skip(t)
	for name, crashCount := range map[string]int{"too few sign": 8, "a signer never promises": 7} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 48, 16, 1, cluster.DisableResizes)
			n.RunFor(time.Minute)
			stalled := n.WaitUntilHealthy(time.Second)[0]
			members := n.ListMembers(stalled)
			cluster.CrashPeers(members[:crashCount])
			n.IsWithheld = func(peer *testPeer, m message.Message) bool {
				if peer == members[7] && cluster.FindStatement(m, ring.ClaimPromise) != nil {
					peer.Host.Kill()
				}
				return !peer.Host.IsRunning()
			}
			n.requireNoRecovery(20*time.Minute, n.Peers, stalled)
			require.Contains(t, n.Supervisor.Status().Groups[0].NextStep, "No recovery is automatic from fewer than 9 members")
			require.NoError(t, n.recoverRange(stalled.Prefix, 8))
			require.EqualValues(t, 1, n.WaitUntilHealthy(2 * time.Minute)[0].Generation)
			n.ServeFor(time.Second)
		})
	}
}

// This is scenarios/adversary/majority_with_colluders.toml with an operator.
func TestOperatorSavesEveryWriteOfAMajorityInWhichFourWithholdTheirSignatures(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 110, 64, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(stalled)
	// These four answer probes, and sign no plan or promise.
	for _, peer := range members[28:32] {
		peer.Disk.SyncDelay = time.Hour
	}
	cluster.CrashPeers(members[:28])
	n.requireNoRecovery(3*time.Minute, n.Peers, stalled)
	require.ErrorContains(t, n.recoverRange(stalled.Prefix, 0), "pass --promises 32")
	require.NoError(t, n.recoverRange(stalled.Prefix, 32))
	n.RunFor(time.Minute)
	n.ServeFor(time.Second)
}

func TestSupervisorDoesNotRecoverAMinorityWhoseMajorityTheArbiterHasRecovered(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 120, 24, 1, cluster.DisableResizes, func(timing *ring.Timing) { timing.Lease = 4 * time.Minute })
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	stalled, members, spares := configs[0], n.ListMembers(configs[0]), n.ListSparePeers(configs...)
	smallSide := slices.Concat(members[:11], spares[:len(spares)/3])
	// The leases of the majority end before those of the arbiter, as they can by chance.
	n.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isRegistration := m.(*message.Registration)
		return isRegistration && slices.Contains(members[11:], peer)
	}
	n.RunFor(n.Parameters.Timing.Lease)
	isSmallSide := cluster.CollectAddresses(smallSide)
	isSmallSide[n.SupervisorHost.Address()] = true
	n.DropPackets(func(from, to netip.AddrPort) bool { return isSmallSide[from] != isSmallSide[to] })
	n.requireNoRecovery(4*time.Minute, smallSide, stalled)
	require.True(t, hasRecovered(members[11:], stalled))
	n.WriteAll()
	n.IsCallDropped = nil
	n.EndPartition()
	n.WaitUntilHealthy(2 * time.Minute)
	n.RequireAllSaved()
}

func TestSupervisorRestoredFromItsKeyDoesNotRecoverTheRestOfARecoveredGroup(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 24, 24, 0, shortenLeases)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	minority, majority := n.Peers[:11], n.Peers[11:]
	cluster.CrashPeers(minority)
	n.WaitUntilHealthy(3 * time.Minute)
	n.WriteAll()
	cluster.CrashPeers(majority)
	n.restoreSupervisorFromKey()
	n.RestartPeers(minority)
	n.requireNoRecovery(10*time.Minute, minority, stalled)
	n.RestartPeers(majority)
	n.WaitUntilHealthy(5 * time.Minute)
	n.RequireAllSaved()
}

// hasPromised reports whether one of peers has given config up for a recovery.
func hasPromised(peers []*testPeer, config *ring.Config) bool {
	return slices.ContainsFunc(peers, func(peer *testPeer) bool {
		return slices.ContainsFunc(peer.Groups.Statuses(), func(status group.Status) bool { return status.Config.Ref == config.Ref && status.State == "promised" })
	})
}
