package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// All survivors vote before the recovery, so the read has only dead members left to ask.
func TestReadWithTheVotesOfAllSurvivorsFollowsARecovery(t *testing.T) {
	slowtest.Skip(t)
	n, members := startGroupOf16(t)
	cluster.CrashPeers(members[:6])
	var results []error
	n.Client.Client.Get(cluster.DeriveKey(cluster.BuildName(0)), lookup.GetOptions{Timeout: 5 * time.Minute}, func(result lookup.GetResult) { results = append(results, result.Err) })
	require.Positive(t, n.WaitUntilHealthy(time.Minute)[0].Generation)
	n.RunFor(20 * time.Second)
	require.Equal(t, []error{nil}, results)
}
