package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

func TestRestoredPeersJoinAReopeningWhateverTheSupervisorsClock(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 0, 2 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			n, _ := startOverlappingGroups(t, 4, 5, 6, 7)
			n.restoreWholeNetwork()
			n.supervisorHost.SetClockOffset(offset)
			n.restartPeers(n.peers[3:])
			n.RunFor(20 * time.Minute)
			n.supervisor.Reopen(keyspace.Prefix{Length: 1}, func(_ ring.Ref, err error) { require.NoError(t, err) })
			n.waitUntilHealthy(time.Minute)
			n.writeAll()
		})
	}
}

// Peers 2 and 3 are members of both groups, whose generations of the first restore lie far apart.
func TestRestoredGroupIgnoresTheGenerationOfAnotherRange(t *testing.T) {
	n, configs := startOverlappingGroups(t, 2, 3, 4, 5)
	generation := ring.ChooseClockGeneration(0, n.WallTime().Add(18*time.Hour))
	reserved := n.sendDecision(configs[0], func(next *ring.Config) { next.ReserveRestoreGeneration(generation) })
	n.RunFor(time.Minute)
	require.Equal(t, reserved.RestoreGeneration(), n.waitUntilHealthy(time.Minute)[0].Generation)

	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	n.RunFor(time.Minute)
	n.writeAll()
	n.requireAllSaved()
}
