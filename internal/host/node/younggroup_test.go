package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// Campaign seed 7006760 first showed it. A group of 4 tolerates one colluder, and one of 3 none.
func TestKnownBugGroupThatWasNeverFullShrinksAfterAPartition(t *testing.T) {
	slowtest.Skip(t)
	n := startPublicNetwork(t, 4, 10)
	config := n.WaitUntilHealthy(time.Minute)[0]
	require.Equal(t, 4, config.Size())
	isCutOff := cluster.CollectAddresses(n.ListMembers(config)[:1])
	n.DropPackets(func(from, to netip.AddrPort) bool { return isCutOff[from] != isCutOff[to] })
	minSize := config.Size()
	n.inspectProvenConfigs(20*time.Minute, func(proven *ring.Config) { minSize = min(minSize, proven.Size()) })
	n.EndPartition()
	knownbug.ExpectFailure(t, "size of the group", func(t require.TestingT) { require.Equal(t, 4, minSize, "size of the group") }, func() {
		require.Equal(t, 3, minSize)
	})
}
