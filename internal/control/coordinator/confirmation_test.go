package coordinator_test

import (
	"testing"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The ring has more groups than the supervisor asks at a time, and each has a member whose call times out.
func TestDeadMembersDoNotDelayTheConfirmationOfARestoredSupervisor(t *testing.T) {
	slowtest.Skip(t)
	const depth = 6
	c := cluster.Start(t, cluster.Options{
		PeerCount: 7, GroupSize: 7, Depth: depth, RootKey: cluster.RootKey.ID(),
		AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation},
	})
	cluster.CrashPeers(c.Peers[6:])
	c.RestoreSupervisor(store.Snapshot{})
	c.WaitUntil(c.Parameters.Timing.Lease, func() bool { return len(c.Supervisor.Proofs()) == 1<<depth })
	c.WaitUntil(20*time.Second, c.Supervisor.HasConfirmedResets)
}
