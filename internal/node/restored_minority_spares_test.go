package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// No group has a restored majority, so none confirms the spares. Both have the survivors 2 and 3.
func TestRestoredSparesJoinTheRecoveryOfRestoredMinorities(t *testing.T) {
	n, configs := startOverlappingGroups(t, 2, 3, 4, 5)
	n.addPeers(12)
	n.RunFor(10 * time.Second)
	require.Equal(t, configs[1].Ref, n.waitUntilHealthy(time.Second)[1].Ref)
	n.restoreWholeNetwork()
	n.restartPeers(slices.Concat(n.peers[2:4], n.peers[6:]))
	n.RunFor(20 * time.Minute)
	for range 2 {
		for _, config := range configs {
			_ = n.recoverRange(config.Prefix, config.MinPromises()) // The first round only confirms the survivors.
		}
		n.RunFor(2 * time.Minute)
	}
	n.waitUntilHealthy(2 * time.Minute)
	n.requireAllSaved()
	n.writeWhenWritable(time.Minute)
}
