package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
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

// restartFromImages restarts five of seven members: two that have missed the latest writes, and up to three from images that
// precede those. It returns a read while the other two holders are stopped, and then restarts them too.
func restartFromImages(t *testing.T, imageCount int) (n *testNetwork, value string) {
	n = startNetwork(t, 7, 7, 0)
	n.SupervisorHost.Kill()
	absent, restored := n.Peers[:2], n.Peers[2:][:imageCount]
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
	n.RestartPeers(n.Peers[5:])
	n.RunFor(5 * time.Minute)
	return n, string(result.Record.Value)
}

func TestDiskImagesAtTheFaultLimitHideNoWrite(t *testing.T) {
	n, value := restartFromImages(t, 2)
	require.Equal(t, n.Saved[cluster.BuildName(0)], value)
	n.RequireAllSaved()
}

// A disk image is a state from which an honest peer can restart, so the running members cannot tell that the write existed.
func TestKnownBugDiskImagesAboveTheFaultLimitHideASavedWrite(t *testing.T) {
	n, value := restartFromImages(t, 3)
	knownbug.ExpectFailure(t, "Not equal", func(t require.TestingT) { require.Equal(t, n.Saved[cluster.BuildName(0)], value) }, func() {
		// A quorum can exclude the two remaining holders, so only later writes are certain to be read.
		n.RestartSupervisor()
		n.writeWhenWritable(time.Minute)
		n.WriteAll()
		n.RequireAllSaved()
	})
}
