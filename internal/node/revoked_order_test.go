package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// One survivor stops just before the order, and returns after the revocation of its key.
func TestOperatorRepeatsAnOrderWhoseKeyWasRevoked(t *testing.T) {
	for _, counts := range [][2]int{{4, 4}, {5, 5}, {4, 5}} {
		survivorCount, firstThreshold := counts[0], counts[1]
		t.Run(fmt.Sprintf("%d survivors, first threshold %d", survivorCount, firstThreshold), func(t *testing.T) {
			n := strandOrder(t, survivorCount, firstThreshold, func(*testNetwork, []*testPeer, store.Snapshot) {})
			require.NoError(t, n.recoverRangeWithRetry(survivorCount))
			n.waitUntilHealthy(10 * time.Minute)
			n.requireAllSaved()
		})
	}
}

func TestKnownBugSupervisorWithoutAnOrderOfARevokedKeyCannotRecoverItsRange(t *testing.T) {
	n := strandOrder(t, 4, 4, func(n *testNetwork, _ []*testPeer, beforeOrder store.Snapshot) {
		n.supervisorHost.Kill()
		n.supervisorDisk.Crash()
		n.supervisorDisk.RestoreFiles(beforeOrder)
	})
	err := n.recoverRangeWithRetry(4)
	knownbug.ExpectFailure(t, "too few members of the group request a recovery", func(t require.TestingT) { require.NoError(t, err) })
}

// strandOrder orders a recovery that lacks one promise, stops the survivors and spare peers, calls whileStopped, and revokes the key.
func strandOrder(t *testing.T, survivorCount, threshold int, whileStopped func(n *testNetwork, running []*testPeer, beforeOrder store.Snapshot)) *testNetwork {
	n := startNetwork(t, 10, 10, 0, disableResizes)
	n.RunFor(2 * time.Second)
	crashPeers(n.peers[threshold:])
	n.addPeers(7)
	n.RunFor(20 * time.Minute)
	beforeOrder := n.supervisorDisk.Snapshot()
	crashPeers(n.peers[:1])
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, threshold))
	n.RunFor(10 * time.Second)
	crashPeers(n.peers[survivorCount:threshold])

	running := slices.Concat(n.peers[:survivorCount], n.peers[10:])
	crashPeers(running)
	whileStopped(n, running, beforeOrder)
	key := identity.NewKey(identity.Seed{7, 7})
	n.parameters.Supervisor.ID = key.ID()
	n.restartSupervisorWithKey(key)
	n.restartPeers(running)
	n.RunFor(20 * time.Minute)
	return n
}

// recoverRangeWithRetry repeats a refused recovery of the only range after two minutes.
func (n *testNetwork) recoverRangeWithRetry(promiseCount int) error {
	err := n.recoverRange(keyspace.Prefix{}, promiseCount)
	if n.RunFor(2 * time.Minute); err != nil {
		return n.recoverRange(keyspace.Prefix{}, promiseCount)
	}
	return nil
}
