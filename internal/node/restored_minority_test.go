package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/keyspace"
)

// restoreMinority stops the only group, and starts three of its seven members from accepted backups. It returns the others.
func restoreMinority(t *testing.T) (n *testNetwork, stopped []*testPeer) {
	n = startNetwork(t, 14, 7, 0, disableResizes)
	n.RunFor(20 * time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Minute)[0])
	crashPeers(members)
	backUpPeers(members[:3])()
	n.acceptBackups(members[:3])
	n.restartPeers(members[:3])
	return n, members[3:]
}

func TestOperatorRecoversARestoredMinority(t *testing.T) {
	n, _ := restoreMinority(t)
	n.RunFor(5 * time.Minute)
	require.ErrorContains(t, n.recoverRange(keyspace.Prefix{}, 3), "repeat the command in 2m0s")
	n.RunFor(2 * time.Minute)
	require.Error(t, n.get(buildName(0)).Err)
	require.NoError(t, n.recoverRange(keyspace.Prefix{}, 3))
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
	n.writeWhenWritable(2 * time.Minute)
}

// The two originals may have missed writes that only the stopped members hold.
func TestOperatorsRecoveryRevivesNoRestoredMinorityBesideAQuorum(t *testing.T) {
	n, stopped := restoreMinority(t)
	n.restartPeers(stopped[:2])
	n.RunFor(time.Minute)
	require.ErrorIs(t, n.recoverRange(keyspace.Prefix{}, 3), coordinator.ErrNotStalled)
	n.RunFor(time.Minute)
	require.Error(t, n.get(buildName(0)).Err)
}
