package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

func (n *testNetwork) expectWriteOfAReplacedQuorum() {
	n.RunFor(time.Minute)
	err := n.Put(cluster.BuildName(0))
	knownbug.ExpectFailure(n.T, "the old group has saved a write", func(t require.TestingT) { require.Error(t, err, "the old group has saved a write") })
}

func TestKnownBugReplacedQuorumSavesAWriteAfterAPauseOfAllClocks(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.reopenWithout(0, func(_ *testNetwork, peers []*testPeer) func() {
		return stopHosts(peers, (*virtual.Host).SuspendAllClocks)
	})
	n.expectWriteOfAReplacedQuorum()
}

// The supervisor has run on a copy of its directory, and returns to the original, which nothing has changed.
func TestKnownBugSupervisorOnTheDirectoryThatItHasLeftConfirmsAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	original := n.SupervisorDisk.Snapshot()
	n.reopenWithout(0, interruptions["restart"])
	n.SupervisorDisk.Crash()
	n.SupervisorDisk.Restore(original)
	n.RestartSupervisor()
	n.expectWriteOfAReplacedQuorum()
}
