package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/storage/store"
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

// A disk image is a state from which an honest peer can restart. While the holders of a write are stopped, no rule can
// tell the images from a power cut before that write. So such members count against the fault limit.
func TestFreshnessAssumesThatAtMostTheFaultLimitRunsFromDiskImages(t *testing.T) {
	for name, imageCount := range map[string]int{"at the fault limit": 2, "above it": 3} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0)
			n.SupervisorHost.Kill()
			absent, restored, previous := n.Peers[:2], n.Peers[2:][:imageCount], n.Saved[cluster.BuildName(0)]
			var images []store.Snapshot
			for _, peer := range restored {
				images = append(images, peer.Disk.Snapshot())
			}
			cluster.CrashPeers(absent)
			n.WriteAll()
			cluster.CrashPeers(n.Peers)
			for index, peer := range restored {
				peer.Disk.Restore(images[index])
			}
			n.RestartPeers(n.Peers[:5])
			n.RunFor(20 * time.Second)
			result := n.Get(cluster.BuildName(0))
			require.NoError(t, result.Err)
			if imageCount == 2 {
				require.Equal(t, n.Saved[cluster.BuildName(0)], string(result.Record.Value))
			} else {
				require.Equal(t, previous, string(result.Record.Value))
			}
			n.RestartPeers(n.Peers[5:])
			n.RunFor(5 * time.Minute)
			if imageCount > 2 {
				// A quorum can exclude the two remaining holders, so only later writes are certain to be read.
				n.RestartSupervisor()
				n.writeWhenWritable(time.Minute)
				n.WriteAll()
			}
			n.RequireAllSaved()
		})
	}
}
