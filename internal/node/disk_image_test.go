package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/store"
)

// A quorum is restored from images. Its members answer each other sooner than the two that hold the writes.
func TestMembersFromDiskImagesCatchUpFromARunningMinority(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	restored := n.peers[:5]
	var images []store.Snapshot
	for _, peer := range restored {
		images = append(images, peer.disk.Snapshot())
	}
	n.writeAll()
	crashPeers(restored)
	for index, peer := range restored {
		peer.disk.Restore(images[index])
	}
	for _, holder := range n.peers[5:] {
		holder.host.SetReceiveDelay(400 * time.Millisecond)
	}
	n.restartPeers(restored)
	for deadline := n.Now() + 20*time.Second; n.Now() < deadline; n.RunFor(100 * time.Millisecond) {
		if result := n.get(buildName(0)); result.Err == nil {
			require.Equal(t, n.saved[buildName(0)], string(result.Record.Value))
		}
	}
	n.requireAllSaved()
}
