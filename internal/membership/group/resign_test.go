package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func fillDisk(disk *store.MemoryDisk) { disk.Capacity = 1 }

func TestMembersWithFailedDisksAreReplaced(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		failDisk func(*store.MemoryDisk)
		timeout  time.Duration
	}{
		"full":    {fillDisk, 30 * time.Second},
		"hanging": {func(disk *store.MemoryDisk) { disk.SyncDelay = time.Hour }, 90 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 12, 7, 0)
			config := n.WaitUntilHealthy(time.Minute)[0]
			var failed []*testPeer
			for range 4 {
				peer := n.ListMembers(config)[0]
				failed = append(failed, peer)
				test.failDisk(peer.Disk)
				n.WriteAll()
				config = n.WaitUntilHealthy(test.timeout, func(configs []*ring.Config) bool {
					return !slices.ContainsFunc(failed, func(peer *testPeer) bool { return configs[0].FindSlot(peer.Key.ID()) >= 0 })
				})[0]
			}
			n.ServeFor(time.Second)
			n.RunFor(n.Parameters.Timing.Lease + time.Minute)
			require.Equal(t, 8, n.Supervisor.Status().LeaseCount)
		})
	}
}

func TestGroupWhoseDisksAreAllFullServesReadsAndResumes(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	for _, peer := range n.Peers {
		fillDisk(peer.Disk)
	}
	require.Error(t, n.Put("unsaved"))
	n.RunFor(20 * time.Minute)
	n.RequireAllSaved()
	for _, peer := range n.Peers {
		require.True(t, peer.Groups.IsResigning())
		peer.Disk.Capacity = 0
	}
	n.RunFor(time.Minute)
	n.ServeFor(time.Second)
	require.True(t, n.RunUntil(n.Parameters.Timing.Lease/2, func() bool { return n.Peers[0].Status().Registered }))
}
