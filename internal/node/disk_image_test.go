package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/cluster"
)

// A quorum is restored from images. Its members answer each other sooner than the two that hold the writes.
func TestMembersFromDiskImagesCatchUpFromARunningMinority(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	restored := n.Peers[:5]
	var images []store.Snapshot
	for _, peer := range restored {
		images = append(images, peer.Disk.Snapshot())
	}
	n.WriteAll()
	cluster.CrashPeers(restored)
	for index, peer := range restored {
		peer.Disk.Restore(images[index])
	}
	for _, holder := range n.Peers[5:] {
		holder.Host.SetReceiveDelay(400 * time.Millisecond)
	}
	n.RestartPeers(restored)
	for deadline := n.Now() + 20*time.Second; n.Now() < deadline; n.RunFor(100 * time.Millisecond) {
		if result := n.Get(cluster.BuildName(0)); result.Err == nil {
			require.Equal(t, n.Saved[cluster.BuildName(0)], string(result.Record.Value))
		}
	}
	n.RequireAllSaved()
}
