package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The failure detector tolerates these round trips, so no member is interrupted.
func TestGroupWithLongRoundTripsKeepsItsWriteLeasesWithoutTheSupervisor(t *testing.T) {
	n := startResettableGroup(t, 7)
	n.SupervisorHost.Kill()
	n.SetDelay(3 * time.Second)
	n.RunFor(2 * n.Parameters.Timing.GetWriteLease())
	n.SetDelay(virtual.DefaultDelay)
	n.WriteAll()
}

// The survivor cannot tell the failure of the others from its own isolation, during which the range may be reset.
func TestKnownBugLoneSurvivorOfASmallGroupLosesItsWriteLease(t *testing.T) {
	n := startResettableGroup(t, 3)
	n.SupervisorHost.Kill()
	resume := interruptions["restart"](n, n.Peers[1:])
	n.RunFor(n.Parameters.Timing.GetWriteLease())
	resume()
	n.RunFor(time.Minute)
	n.RequireAllSaved()
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(t, "timeout with 0 usable votes", func(t require.TestingT) {
		require.NoError(t, err, "the group refuses writes")
	}, func() {
		n.RestartSupervisor()
		n.writeWhenWritable(time.Minute)
	})
}
