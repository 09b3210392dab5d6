package node_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The promise check tolerates a watch that is briefly unavailable, since it may run on saturated processors.
func TestWatchOfABusyKeyStaysAvailableWhileFaultLimitMembersAreReplaced(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 10, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(config)
	latest := map[*testPeer]string{}
	for _, peer := range []*testPeer{members[len(members)-1], n.ListSparePeers(config)[0]} {
		peer.Client.Watch(cluster.DeriveKey(cluster.BuildName(0)), func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			latest[peer] = string(result.Record.Value)
		})
	}
	n.RunFor(time.Second)
	cluster.CrashPeers(members[:config.FaultLimit()])
	for deadline := n.Now() + 3*time.Minute; n.Now() < deadline; n.RunFor(100 * time.Millisecond) {
		require.NoError(t, n.Put(cluster.BuildName(0)))
	}
	require.Zero(t, cluster.CountMembers(n.WaitUntilHealthy(time.Minute)[0], members[:config.FaultLimit()]))
	n.RunFor(time.Minute)
	require.Equal(t, []string{n.Saved[cluster.BuildName(0)], n.Saved[cluster.BuildName(0)]}, slices.Collect(maps.Values(latest)))
}
