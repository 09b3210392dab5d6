package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
)

// A restored supervisor cannot know which recoveries of the configuration it has ordered before.
func TestKnownBugMajorityNeedsTheOperatorAfterARestoreOfTheSupervisor(t *testing.T) {
	n := startNetwork(t, 20, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	stalled := n.waitUntilHealthy(time.Second)[0]
	n.restoreSupervisorFromKey()
	crashPeers(n.listMembers(stalled)[:3])
	isRecovered := n.RunUntil(8*time.Minute, func() bool { return n.findMaxGeneration() > stalled.Generation })
	knownbug.ExpectFailure(t, "the majority is not recovered", func(t require.TestingT) {
		require.True(t, isRecovered, "the majority is not recovered")
	})
	require.NoError(t, n.recoverRange(stalled.Prefix, 0))
	n.waitUntilHealthy(2 * time.Minute)
	require.Greater(t, n.findMaxGeneration(), stalled.Generation)
}
