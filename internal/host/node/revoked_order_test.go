package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// One survivor stops just before the order, and returns after the revocation of the supervisor's key.
func TestOrderWhoseKeyWasRevokedIsRepeated(t *testing.T) {
	slowtest.Skip(t)
	for _, counts := range [][2]int{{4, 4}, {5, 5}, {4, 5}} {
		for stalledIndex, orderer := range []string{"arbiter", "supervisor"} {
			survivorCount, threshold := counts[0], counts[1]
			t.Run(fmt.Sprintf("%s, %d survivors, first threshold %d", orderer, survivorCount, threshold), func(t *testing.T) {
				n := startNetwork(t, 20, 10, 1, cluster.DisableResizes, cluster.DisableRotation)
				stalled := n.SeparateGroups()[stalledIndex]
				members := n.ListMembers(stalled)
				cluster.CrashPeers(members[threshold:])
				n.AddPeers(7)
				n.RestartSupervisor()
				n.RunFor(20 * time.Minute)
				beforeOrder := n.SupervisorDisk.Snapshot()
				cluster.CrashPeers(members[:1])
				require.NoError(t, n.recoverRange(stalled.Prefix, threshold))
				n.RunFor(10 * time.Second)
				cluster.CrashPeers(members[survivorCount:threshold])

				running := slices.Concat(members[:survivorCount], n.Peers[20:])
				cluster.CrashPeers(running)
				if orderer == "arbiter" {
					// The supervisor need not know the order.
					n.restoreSupervisorFromCopy(beforeOrder)
				}
				n.revokeSupervisorKey()
				n.RestartPeers(running)
				n.RunFor(20 * time.Minute)
				if survivorCount < threshold {
					require.NoError(t, n.recoverRange(stalled.Prefix, survivorCount))
				}
				n.WaitUntilHealthy(10 * time.Minute)
				n.RequireAllSaved()
			})
		}
	}
}
