package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// Two of 7 members have full disks, and no peer is spare. The margin of the health counts only readers.
func TestKnownBugRangeWithoutASpareWriterIsReportedAsOK(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, cluster.DisableRotation)
	n.Parameters.MinGroupSize = 7
	for _, peer := range n.Peers[:2] {
		peer.Disk.Capacity = 1
	}
	n.WriteAll()
	n.RunFor(2 * time.Minute)
	knownbug.ExpectFailure(t, `actual  : "ok"`, func(t require.TestingT) {
		require.Equal(t, coordinator.HealthDegraded, n.getFirstHealth())
	}, func() {
		// The range still serves, and the health shows the outage that one more full disk causes.
		n.ServeFor(time.Millisecond)
		n.Peers[2].Disk.Capacity = 1
		require.Error(t, n.Put(cluster.BuildName(0)))
		n.WaitUntil(time.Minute, func() bool { return n.getFirstHealth() == coordinator.HealthReadOnly })
	})
}
