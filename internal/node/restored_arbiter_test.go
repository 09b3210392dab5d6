package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
)

// restoreWithoutSupervisor restores all peers from current backups, and returns the groups once they have their new generations.
// The supervisor permits those, and stops before it has countersigned one. Unless isPermitted, it never runs, and no group takes one.
func (n *testNetwork) restoreWithoutSupervisor(isPermitted bool) []*ring.Config {
	n.supervisorHost.Kill()
	crashPeers(n.peers)
	backUpPeers(n.peers)()
	n.acceptBackups(n.peers)
	n.isPuzzleRequestMocked = isPermitted
	n.restartPeers(n.peers)
	// An arbiter that has just been isolated orders nothing for a minute.
	n.RunFor(3 * time.Minute)
	n.isPuzzleRequestMocked = false
	configs := n.waitUntilHealthy(time.Minute)
	for _, config := range configs {
		if require.Equal(n.t, isPermitted, config.RestoreGeneration() > 0); isPermitted {
			require.Equal(n.t, config.RestoreGeneration(), config.Generation)
		}
	}
	return configs
}

func runWithAndWithoutPermit(t *testing.T, test func(t *testing.T, isPermitted bool)) {
	t.Run("permitted", func(t *testing.T) { test(t, true) })
	t.Run("not permitted", func(t *testing.T) { test(t, false) })
}

func TestRestoredArbiterRecoversItsNeighbourWithoutTheSupervisor(t *testing.T) {
	runWithAndWithoutPermit(t, func(t *testing.T, isPermitted bool) {
		n, _ := startRecoveredArbiter(t, false)
		configs := n.restoreWithoutSupervisor(isPermitted)
		crashPeers(n.listMembers(configs[0])[:3])
		n.waitUntilHealthy(2 * time.Minute)
		n.requireAllSaved()
		// All members have restarted, so writes wait for the supervisor.
		n.restartSupervisor()
		n.RunFor(30 * time.Second)
		n.serveFor(time.Second)
	})
}

func TestRestoreDoesNotHideARecoveryThatLacksItsCountersignature(t *testing.T) {
	runWithAndWithoutPermit(t, func(t *testing.T, isPermitted bool) {
		n, _ := startRecoveredArbiter(t, true)
		configs := n.restoreWithoutSupervisor(isPermitted)
		crashPeers(n.listMembers(configs[0])[:3])
		n.RunFor(5 * time.Minute)
		require.False(t, hasRecovered(n.peers, configs[0]), "the arbiter may have lost a reservation")
	})
}
