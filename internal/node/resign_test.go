package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
)

func fillDisk(disk *store.MemoryDisk) { disk.Capacity = 1 }

func TestMembersWithFailedDisksAreReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		failDisk func(*store.MemoryDisk)
		timeout  time.Duration
	}{
		"full":    {fillDisk, 30 * time.Second},
		"hanging": {func(disk *store.MemoryDisk) { disk.SyncDelay = time.Hour }, 90 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 12, 7, 0)
			config := n.waitUntilHealthy(time.Minute)[0]
			var failed []*testPeer
			for range 4 {
				peer := n.listMembers(config)[0]
				failed = append(failed, peer)
				test.failDisk(peer.disk)
				n.writeAll()
				config = n.waitUntilHealthy(test.timeout, func(configs []*ring.Config) bool {
					return !slices.ContainsFunc(failed, func(peer *testPeer) bool { return configs[0].FindSlot(peer.key.ID()) >= 0 })
				})[0]
			}
			n.serveFor(time.Second)
			n.RunFor(n.parameters.Timing.Lease + time.Minute)
			require.Equal(t, 8, n.supervisor.Status().LeaseCount)
		})
	}
}

func TestGroupWhoseDisksAreAllFullServesReadsAndResumes(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	for _, peer := range n.peers {
		fillDisk(peer.disk)
	}
	require.Error(t, n.put("unsaved"))
	n.RunFor(20 * time.Minute)
	n.requireAllSaved()
	for _, peer := range n.peers {
		require.True(t, peer.Groups.IsResigning())
		peer.disk.Capacity = 0
	}
	n.RunFor(time.Minute)
	n.serveFor(time.Second)
	require.True(t, n.RunUntil(n.parameters.Timing.Lease/2, func() bool { return n.peers[0].Status().Registered }))
}
