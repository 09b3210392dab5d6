package coordinator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestMovedSupervisorDoesNotSampleTheFirstPeersThatFindIt(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for name, depth := range map[string]uint8{"intact, one group": 0, "intact": 2, "key alone": 2, "same key, one group": 0, "same key": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 40, depth)
			lateNetwork := c.Parameters
			c.AddPeers(32)
			c.Parameters = new(*lateNetwork)
			c.AddPeers(8)
			c.waitForRing(10*time.Second, 1<<depth, 8)
			snapshot := c.SupervisorDisk.Snapshot()
			if name == "key alone" {
				snapshot = store.Snapshot{}
			}

			if !strings.HasPrefix(name, "same key") {
				c.Parameters.PreviousSupervisorKeys, c.SupervisorKey = []identity.ID{c.SupervisorKey.ID()}, makeKey(9999)
			}
			c.Parameters.Supervisor = ring.Contact{ID: c.SupervisorKey.ID(), Address: virtual.MakeAddress(1000)}
			c.RestoreSupervisor(snapshot)
			c.RunFor(10 * c.Parameters.Timing.Lease)
			if name == "same key" {
				// That exceeds the longest wait for a registry that is merely small.
				c.RunFor(50 * c.Parameters.Timing.ListInterval)
			}
			status := c.Supervisor.Status()
			require.Equal(t, 8, status.PeerCount)
			require.Equal(t, coordinator.StateRefilling, status.State)
			require.Zero(t, status.Counters.Lists)

			*lateNetwork = *c.Parameters
			c.WaitUntil(2*time.Minute, func() bool { return c.Supervisor.Status().Counters.Lists > 0 })
			require.Equal(t, 40, c.Supervisor.Status().PeerCount)
		})
	}
}
