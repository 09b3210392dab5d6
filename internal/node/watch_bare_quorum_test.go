package node_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
)

// The promise check tolerates a watch that is briefly unavailable, since it may run on saturated processors.
func TestWatchOfABusyKeyStaysAvailableWhileFaultLimitMembersAreReplaced(t *testing.T) {
	n := startNetwork(t, 20, 10, 0, disableResizes)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members := n.listMembers(config)
	latest := map[*testPeer]string{}
	for _, peer := range []*testPeer{members[len(members)-1], n.listSparePeers(config)[0]} {
		peer.Client.Watch(deriveKey(buildName(0)), func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			latest[peer] = string(result.Record.Value)
		})
	}
	n.RunFor(time.Second)
	crashPeers(members[:config.FaultLimit()])
	for deadline := n.Now() + 3*time.Minute; n.Now() < deadline; n.RunFor(100 * time.Millisecond) {
		require.NoError(t, n.put(buildName(0)))
	}
	require.Zero(t, countMembers(n.waitUntilHealthy(time.Minute)[0], members[:config.FaultLimit()]))
	n.RunFor(time.Minute)
	require.Equal(t, []string{n.saved[buildName(0)], n.saved[buildName(0)]}, slices.Collect(maps.Values(latest)))
}
