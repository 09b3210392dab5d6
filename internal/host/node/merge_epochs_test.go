package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// Three members of the lower half hold the sibling's records at once, and start agreements. The other four need a minute,
// and propose the unchanged members meanwhile.
func TestKnownBugMergeDecidesEmptyEpochsWhileItCopies(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 1)
	lower := configs[0]
	n.StoreRecords(n.ListMembers(configs[1]), 800, 4000)
	n.delayCopies(n.ListMembers(lower)[:4], time.Minute)
	n.OrderMerges(configs)
	n.RunFor(55 * time.Second)
	current := n.FindHealthyGroup(lower.Prefix)
	require.False(t, current.MergePrepared)
	require.Equal(t, lower.Members, current.Members)
	// One epoch adopts the list with the order.
	knownbug.ExpectMiss(t, "epochs during the copy", current.Epoch-lower.Epoch, 1, 12)
	n.WaitUntilHealthy(2*time.Minute, cluster.HasGroupCount(1))
	n.ServeFor(time.Second)
}
