package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
)

// One survivor stops just before the order, and returns after the revocation of its key.
func TestOperatorRepeatsAnOrderWhoseKeyWasRevoked(t *testing.T) {
	for _, counts := range [][2]int{{4, 4}, {5, 5}, {4, 5}} {
		survivorCount, firstThreshold := counts[0], counts[1]
		for _, isMoved := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d survivors, first threshold %d, moved: %t", survivorCount, firstThreshold, isMoved), func(t *testing.T) {
				n := startNetwork(t, 10, 10, 0, disableResizes)
				n.RunFor(2 * time.Second)
				crashPeers(n.peers[firstThreshold:])
				n.addPeers(7)
				n.RunFor(20 * time.Minute)
				crashPeers(n.peers[:1])
				require.NoError(t, n.recoverRange(keyspace.Prefix{}, firstThreshold))
				n.RunFor(10 * time.Second)
				crashPeers(n.peers[survivorCount:firstThreshold])

				running := slices.Concat(n.peers[:survivorCount], n.peers[10:])
				if crashPeers(running); isMoved {
					backUpPeers(running)()
					n.acceptBackups(running)
				}
				key := identity.NewKey(identity.Seed{7, 7})
				n.parameters.Supervisor.ID = key.ID()
				n.restartSupervisorWithKey(key)
				n.restartPeers(running)
				n.RunFor(20 * time.Minute)
				err := n.recoverRange(keyspace.Prefix{}, survivorCount)
				if n.RunFor(2 * time.Minute); err != nil {
					require.NoError(t, n.recoverRange(keyspace.Prefix{}, survivorCount))
				}
				n.waitUntilHealthy(10 * time.Minute)
				n.requireAllSaved()
			})
		}
	}
}
