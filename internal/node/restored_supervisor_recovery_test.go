package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// A restored supervisor cannot know which recoveries of the configuration it has ordered before.
func TestKnownBugMajorityNeedsTheOperatorAfterARestoreOfTheSupervisor(t *testing.T) {
	n := startNetwork(t, 20, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[0]
	n.restoreSupervisorFromKey()
	cluster.CrashPeers(n.ListMembers(stalled)[:3])
	isRecovered := n.RunUntil(8*time.Minute, func() bool { return n.FindMaxGeneration() > stalled.Generation })
	knownbug.ExpectFailure(t, "the majority is not recovered", func(t require.TestingT) {
		require.True(t, isRecovered, "the majority is not recovered")
	})
	require.NoError(t, n.recoverRange(stalled.Prefix, 0))
	n.WaitUntilHealthy(2 * time.Minute)
	require.Greater(t, n.FindMaxGeneration(), stalled.Generation)
}
