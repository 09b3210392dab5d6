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
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// One survivor stops just before the order, and returns after the revocation of its key.
func TestOperatorRepeatsAnOrderWhoseKeyWasRevoked(t *testing.T) {
	for _, counts := range [][2]int{{4, 4}, {5, 5}, {4, 5}} {
		survivorCount, firstThreshold := counts[0], counts[1]
		t.Run(fmt.Sprintf("%d survivors, first threshold %d", survivorCount, firstThreshold), func(t *testing.T) {
			n := strandOrder(t, survivorCount, firstThreshold, func(*testNetwork, []*testPeer, store.Snapshot) {})
			require.NoError(t, n.recoverRangeWithRetry(survivorCount))
			n.WaitUntilHealthy(10 * time.Minute)
			n.RequireAllSaved()
		})
	}
}

func TestKnownBugSupervisorWithoutAnOrderOfARevokedKeyCannotRecoverItsRange(t *testing.T) {
	n := strandOrder(t, 4, 4, func(n *testNetwork, _ []*testPeer, beforeOrder store.Snapshot) {
		n.SupervisorHost.Kill()
		n.SupervisorDisk.Crash()
		n.SupervisorDisk.RestoreFiles(beforeOrder)
	})
	err := n.recoverRangeWithRetry(4)
	knownbug.ExpectFailure(t, "too few members of the group request a recovery", func(t require.TestingT) { require.NoError(t, err) })
}

// strandOrder orders a recovery that lacks one promise, stops the survivors and spare peers, calls whileStopped, and revokes the key.
func strandOrder(t *testing.T, survivorCount, threshold int, whileStopped func(n *testNetwork, running []*testPeer, beforeOrder store.Snapshot)) *testNetwork {
	n := startNetwork(t, 10, 10, 0, cluster.DisableResizes)
	n.RunFor(2 * time.Second)
	cluster.CrashPeers(n.Peers[threshold:])
	n.AddPeers(7)
	n.RunFor(20 * time.Minute)
	beforeOrder := n.SupervisorDisk.Snapshot()
	cluster.CrashPeers(n.Peers[:1])
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, threshold))
	n.RunFor(10 * time.Second)
	cluster.CrashPeers(n.Peers[survivorCount:threshold])

	running := slices.Concat(n.Peers[:survivorCount], n.Peers[10:])
	cluster.CrashPeers(running)
	whileStopped(n, running, beforeOrder)
	key := identity.NewKey(identity.Seed{7, 7})
	n.Parameters.Supervisor.ID = key.ID()
	n.RestartSupervisorWithKey(key)
	n.RestartPeers(running)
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
