package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestRestartRelearnsRingBeforeSigningLists(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for _, state := range []string{"intact", "old backup", "backup before genesis", "key alone"} {
		t.Run(state, func(t *testing.T) {
			c := newCluster(t, 12, 0)
			snapshots := map[string]store.Snapshot{"backup before genesis": c.SupervisorDisk.Snapshot()}
			c.AddPeers(12)
			c.waitForRing(10*time.Second, 1, 8)
			snapshots["old backup"] = c.SupervisorDisk.Snapshot()
			c.AddPeers(12)
			c.waitForRing(2*time.Minute, 2, 8)
			c.RunFor(40 * time.Second)
			snapshots["intact"] = c.SupervisorDisk.Snapshot()
			previous, previousListNumber := c.getFirstConfig(), c.getLastListNumber()

			c.RestoreSupervisor(snapshots[state])
			c.SupervisorHost.SetClockOffset(-24 * time.Hour)
			c.WaitUntil(2*time.Minute, func() bool { return c.Supervisor.Status().Counters.Lists > 0 })
			status := c.Supervisor.Status()
			assert.Equal(t, 24, status.PeerCount, "a list was signed before all peers had registered")
			assert.Len(t, status.Groups, 2)
			assert.GreaterOrEqual(t, status.Groups[0].Ref.Epoch, previous.Epoch)
			c.WaitUntil(2*time.Minute, func() bool { return c.getFirstConfig().ListNumber > previousListNumber })
		})
	}
}

func TestEmptyStoreNeverCreatesRing(t *testing.T) {
	c := newCluster(t, 8, 0)
	c.RestoreSupervisor(store.Snapshot{})
	c.AddPeers(10)
	c.RunFor(5 * time.Minute)
	assert.Equal(t, 10, c.Supervisor.Status().PeerCount)
	assert.Empty(t, c.Supervisor.Proofs())
}

func TestGenesisIsDeliveredAfterCrash(t *testing.T) {
	c := newCluster(t, 10, 0)
	c.AddPeers(10)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return len(c.Supervisor.Proofs()) > 0 }))
	genesis := c.getFirstConfig()
	// No member receives the configuration before the crash.
	for _, p := range c.Peers {
		p.Host.SetReceiver(nil)
	}
	c.SupervisorHost.Kill()
	c.RunFor(time.Second)
	for _, p := range c.Peers {
		require.Empty(t, p.Status().Memberships)
		p.Host.SetReceiver(p.Receive)
	}
	c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
	c.waitForRing(10*time.Second, 1, 8)
	assert.Equal(t, genesis.Hash(), c.getFirstConfig().Hash())
}

func TestCutOffSupervisorDoesNotSampleTheRemainingPeers(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := newCluster(t, 40, 2)
	c.AddPeers(40)
	c.waitForRing(10*time.Second, 4, 8)
	isCutOff := true
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		isBridge := sender == c.Peers[0].Host || packet.To == c.Peers[0].Host.Address()
		if !isCutOff || isBridge || sender != c.SupervisorHost && packet.To != c.SupervisorHost.Address() {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	// Challenges that were answered before the cut stay valid for a few seconds.
	c.RunFor(15 * time.Second)
	listCount := c.Supervisor.Status().Counters.Lists
	c.RunFor(4 * time.Minute)
	require.Equal(t, coordinator.StateRefilling, c.Supervisor.Status().State)
	require.Equal(t, listCount, c.Supervisor.Status().Counters.Lists)

	isCutOff = false
	c.WaitUntil(2*time.Minute, func() bool { return c.Supervisor.Status().Counters.Lists > listCount })
	assert.Equal(t, 40, c.Supervisor.Status().PeerCount)
}

func TestReplacedKeyCountersignsTheRing(t *testing.T) {
	c := startRing(t, 12)
	c.RunFor(5 * time.Second)
	c.Parameters.PreviousSupervisorKeys = []identity.ID{c.SupervisorKey.ID()}
	c.SupervisorKey = makeKey(9999)
	c.Parameters.Supervisor.ID = c.SupervisorKey.ID()
	c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
	c.WaitUntil(3*time.Minute, func() bool { return c.getFirstConfig().Epoch > 2 })
	c.RunFor(5 * time.Second)

	c.Parameters.PreviousSupervisorKeys = nil
	for _, member := range c.getFirstConfig().Members {
		for _, proof := range c.findPeer(member.ID).Groups.Proofs() {
			assert.NoError(t, proof.Verify(c.Parameters))
		}
	}
}

func TestNewRejectsForeignKey(t *testing.T) {
	c := newCluster(t, 8, 0)
	_, err := coordinator.New(coordinator.Options{Env: c.SupervisorHost, Network: c.Parameters, Key: makeKey(1)})
	assert.ErrorContains(t, err, "network file names "+c.SupervisorKey.ID().String())
}

// startSupervisorFromCopy returns a ring of 12 peers whose supervisor has saved their leases, and has just started on a copy of its files.
func startSupervisorFromCopy(t *testing.T) *testNetwork {
	c := startRing(t, 12)
	c.RunFor(20 * time.Second)
	c.SupervisorDisk.RestoreFiles(c.SupervisorDisk.Snapshot())
	c.RestartSupervisor()
	return c
}

func TestRestartDuringTheRelearningKeepsTheLeasesSavedSinceTheRestore(t *testing.T) {
	c := startSupervisorFromCopy(t)
	// A pause repeats the relearning, but not the refill.
	c.RunFor(20 * time.Second)
	c.SupervisorHost.Pause()
	c.RunFor(10 * time.Second)
	c.SupervisorHost.Resume()
	c.WaitUntil(time.Minute, func() bool { return c.Supervisor.Status().State != coordinator.StateRefilling })
	c.RunFor(2 * time.Second)
	require.False(t, c.Supervisor.GrantsWriteLease(), "the relearning has ended")

	c.RestartSupervisor()
	require.False(t, c.Supervisor.LacksPeers())
	c.RunFor(c.Parameters.Timing.Lease/2 - time.Second)
	require.False(t, c.Supervisor.GrantsWriteLease(), "the saved leases have shortened the relearning")
	c.WaitUntil(time.Minute, c.Supervisor.GrantsWriteLease)
}

// The first crash precedes the first commit, and the last follows it.
func TestRestartAfterARestoreNeverUsesTheLeasesOfTheCopy(t *testing.T) {
	for _, uptime := range []time.Duration{0, time.Microsecond, time.Millisecond, 10 * time.Second} {
		c := startSupervisorFromCopy(t)
		require.True(t, c.Supervisor.LacksPeers())
		c.RunFor(uptime)
		c.RestartSupervisor()
		require.True(t, c.Supervisor.LacksPeers(), "after a crash at %s", uptime)
	}
}
