package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
)

// startGroupOf16 returns one group with a quorum of 11, a majority of 9 and a fault limit of 5, beside 16 spare peers.
func startGroupOf16(t *testing.T) (n *testNetwork, members []*testPeer) {
	n = startNetwork(t, 32, 16, 0, disableResizes)
	n.RunFor(time.Minute)
	return n, n.listMembers(n.waitUntilHealthy(time.Second)[0])
}

// All survivors vote before the recovery, so the read has only dead members left to ask.
func TestReadWithTheVotesOfAllSurvivorsFollowsARecovery(t *testing.T) {
	n, members := startGroupOf16(t)
	crashPeers(members[:6])
	var results []error
	n.client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{Timeout: 5 * time.Minute}, func(result lookup.GetResult) { results = append(results, result.Err) })
	require.Positive(t, n.waitUntilHealthy(time.Minute)[0].Generation)
	n.RunFor(20 * time.Second)
	require.Equal(t, []error{nil}, results)
}
