package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestRestartRelearnsRingBeforeSigningLists(t *testing.T) {
	for _, state := range []string{"intact", "old backup", "backup before genesis", "key alone"} {
		t.Run(state, func(t *testing.T) {
			c := newCluster(t, 12, 0)
			snapshots := map[string]store.Snapshot{"backup before genesis": c.disk.Snapshot()}
			c.addPeers(12)
			c.waitForRing(10*time.Second, 1, 8)
			snapshots["old backup"] = c.disk.Snapshot()
			c.addPeers(12)
			c.waitForRing(2*time.Minute, 2, 8)
			c.RunFor(40 * time.Second)
			snapshots["intact"] = c.disk.Snapshot()
			previous, previousListNumber := c.getFirstConfig(), c.getLastListNumber()

			c.restartSupervisor(snapshots[state])
			c.host.SetClockOffset(-24 * time.Hour)
			c.waitUntil(2*time.Minute, func() bool { return c.supervisor.Status().Counters.Lists > 0 })
			status := c.supervisor.Status()
			assert.Equal(t, 24, status.PeerCount, "a list was signed before all peers had registered")
			assert.Len(t, status.Groups, 2)
			assert.GreaterOrEqual(t, status.Groups[0].Ref.Epoch, previous.Epoch)
			c.waitUntil(2*time.Minute, func() bool { return c.getFirstConfig().ListNumber > previousListNumber })
		})
	}
}

func TestEmptyStoreNeverCreatesRing(t *testing.T) {
	c := newCluster(t, 8, 0)
	c.restartSupervisor(store.Snapshot{})
	c.addPeers(10)
	c.RunFor(5 * time.Minute)
	assert.Equal(t, 10, c.supervisor.Status().PeerCount)
	assert.Empty(t, c.supervisor.Proofs())
}

func TestGenesisIsDeliveredAfterCrash(t *testing.T) {
	c := newCluster(t, 10, 0)
	c.addPeers(10)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return len(c.supervisor.Proofs()) > 0 }))
	genesis := c.getFirstConfig()
	// No member receives the configuration before the crash.
	for _, p := range c.peers {
		p.host.SetReceiver(nil)
	}
	c.host.Kill()
	c.RunFor(time.Second)
	for _, p := range c.peers {
		require.Empty(t, p.Status().Memberships)
		p.host.SetReceiver(p.Receive)
	}
	c.restartSupervisor(c.disk.Snapshot())
	c.waitForRing(10*time.Second, 1, 8)
	assert.Equal(t, genesis.Hash(), c.getFirstConfig().Hash())
}

func TestCutOffSupervisorDoesNotSampleTheRemainingPeers(t *testing.T) {
	c := newCluster(t, 40, 2)
	c.addPeers(40)
	c.waitForRing(10*time.Second, 4, 8)
	isCutOff := true
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		isBridge := sender == c.peers[0].host || packet.To == c.peers[0].host.Address()
		if !isCutOff || isBridge || sender != c.host && packet.To != c.host.Address() {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	// Challenges that were answered before the cut stay valid for a few seconds.
	c.RunFor(15 * time.Second)
	listCount := c.supervisor.Status().Counters.Lists
	c.RunFor(4 * time.Minute)
	require.Equal(t, coordinator.StateRefilling, c.supervisor.Status().State)
	require.Equal(t, listCount, c.supervisor.Status().Counters.Lists)

	isCutOff = false
	c.waitUntil(2*time.Minute, func() bool { return c.supervisor.Status().Counters.Lists > listCount })
	assert.Equal(t, 40, c.supervisor.Status().PeerCount)
}

func TestReplacedKeyCountersignsTheRing(t *testing.T) {
	c := startRing(t, 12)
	c.RunFor(5 * time.Second)
	c.network.PreviousSupervisorKeys = []identity.ID{c.key.ID()}
	c.key = makeKey(9999)
	c.network.Supervisor.ID = c.key.ID()
	c.restartSupervisor(c.disk.Snapshot())
	c.waitUntil(3*time.Minute, func() bool { return c.getFirstConfig().Epoch > 2 })
	c.RunFor(5 * time.Second)

	c.network.PreviousSupervisorKeys = nil
	for _, member := range c.getFirstConfig().Members {
		for _, proof := range c.findPeer(member.ID).Groups.Proofs() {
			assert.NoError(t, proof.Verify(c.network))
		}
	}
}

func TestNewRejectsForeignKey(t *testing.T) {
	c := newCluster(t, 8, 0)
	_, err := coordinator.New(coordinator.Options{Env: c.host, Network: c.network, Key: makeKey(1)})
	assert.ErrorContains(t, err, "network file names "+c.key.ID().String())
}
