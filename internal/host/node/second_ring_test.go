package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// restoreSupervisorFromNewDirectory restarts the supervisor from a copy of the directory that was created with the network.
func (n *testNetwork) restoreSupervisorFromNewDirectory() {
	disk := n.createSupervisorDirectory()
	disk.RestoreFiles(disk.Snapshot())
	n.SupervisorDisk = disk
	n.RestartSupervisor()
}

// createSupervisorDirectory returns the directory of "pollen network init".
func (n *testNetwork) createSupervisorDirectory() *store.MemoryDisk {
	disk := store.NewMemoryDisk(n.SupervisorHost)
	created, err := store.Open(disk)
	require.NoError(n.T, err)
	coordinator.AllowGenesis(created)
	isDurable := false
	created.Sync(func() { isDurable = true })
	require.True(n.T, n.RunUntil(time.Minute, func() bool { return isDurable }))
	return disk
}

// waitForGenesis reports whether one of peers becomes a member of a new ring within a lease.
func (n *testNetwork) waitForGenesis(peers []*testPeer) bool {
	isGenesisMember := func(peer *testPeer) bool {
		return slices.ContainsFunc(peer.Groups.Proofs(), func(proof *ring.Proof) bool { return proof.Config().Origin == ring.OriginGenesis })
	}
	return n.RunUntil(n.Parameters.Timing.Lease, func() bool { return slices.ContainsFunc(peers, isGenesisMember) })
}

// The network has no bootstrap peers, so the new peers know no route, and register long before the members renew their leases.
func TestSupervisorRestoredFromBeforeGenesisCreatesNoSecondRing(t *testing.T) {
	n := startNetwork(t, 4, 4, 0)
	n.RunFor(time.Minute)
	n.restoreSupervisorFromNewDirectory()
	n.AddPeers(4)
	require.False(t, n.waitForGenesis(n.Peers[4:]))
	require.Len(t, n.WaitUntilHealthy(time.Minute), 1)
	n.RequireAllSaved()
}

// Colluders could complete a second majority of a group that the original supervisor has recovered.
func TestSupervisorRestoredFromBeforeGenesisOrdersNoRecoveryByItself(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 16, 16, 0, shortenLeases)
	stalled := n.WaitUntilHealthy(time.Minute)[0]
	cluster.CrashPeers(n.Peers[:6])
	n.restoreSupervisorFromNewDirectory()
	n.requireNoRecovery(10*time.Minute, n.Peers[6:], stalled)
}

func TestSupervisorRestoredFromBeforeGenesisWaitsForMembersThatAreOff(t *testing.T) {
	n := startNetwork(t, 4, 4, 0)
	cluster.CrashPeers(n.Peers)
	n.restoreSupervisorFromNewDirectory()
	n.AddPeers(4)
	for range 2 {
		require.False(t, n.waitForGenesis(n.Peers[4:]), "a second ring exists")
		n.RestartSupervisor()
	}
	n.RestartPeers(n.Peers[:4])
	n.WaitUntilHealthy(time.Minute)
	n.RequireAllSaved()
}

// startOriginalOfACopy starts new peers and the supervisor's original directory, after a copy of it has created the ring,
// which takes a reset. The original has never run, so only the network file shows that the network is not new.
func startOriginalOfACopy(t *testing.T, hasNewestFile bool) *testNetwork {
	n := &testNetwork{cluster.Start(t, cluster.Options{PeerCount: 4, GroupSize: 4, RootKey: cluster.RootKey.ID()})}
	resets := n.Reset(nil, keyspace.Prefix{}, 0).Resets
	n.RunFor(time.Minute)
	cluster.CrashPeers(n.Peers)
	if hasNewestFile {
		n.Parameters.Resets = resets
	}
	n.SupervisorDisk = n.createSupervisorDirectory()
	n.RestartSupervisor()
	n.AddPeers(4)
	return n
}

func TestOriginalOfACopyCreatesNoSecondRingFromTheNewestNetworkFile(t *testing.T) {
	n := startOriginalOfACopy(t, true)
	require.False(t, n.waitForGenesis(n.Peers[4:]))
	require.Empty(t, n.Supervisor.Proofs())
}

func TestKnownBugOriginalOfACopyCreatesASecondRingFromAnOutdatedNetworkFile(t *testing.T) {
	n := startOriginalOfACopy(t, false)
	hasSecondRing := n.waitForGenesis(n.Peers[4:])
	knownbug.ExpectFailure(t, "a second ring exists", func(t require.TestingT) {
		require.False(t, hasSecondRing, "a second ring exists")
	}, func() {
		n.RestartPeers(n.Peers[:4])
		n.RunFor(n.Parameters.Timing.Lease)
		require.NotZero(t, n.WaitUntilHealthy(time.Minute)[0].ResetNumber())
	})
}
