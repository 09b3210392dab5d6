package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

func (n *testNetwork) setDelay(delay time.Duration) {
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) { n.Deliver(delay, packet) })
}

func (n *testNetwork) countDatagrams(messageName string) (datagramCount int) {
	for _, peer := range n.peers {
		datagramCount += int(peer.Transport.Stats().Sent[messageName].Datagrams)
	}
	return datagramCount
}

func TestRepliesSlowerThanTheProbeTimeoutEvictNobody(t *testing.T) {
	n := startNetwork(t, 70, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	n.setDelay(3500 * time.Millisecond)
	for range 18 {
		n.RunFor(10 * time.Second)
		for _, peer := range n.listMembers(config) {
			require.False(t, peer.Groups.Statuses()[0].Stalled, "peer %d at %s", peer.index, n.Now())
		}
	}
	require.Zero(t, n.countDatagrams("invitation"))
	n.setDelay(virtual.DefaultDelay)
	n.RunFor(2 * time.Minute)
	require.Equal(t, config.Ref, n.waitUntilHealthy(time.Second)[0].Ref)
}

func TestResumedMemberSuspectsNobody(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.RunFor(time.Minute)
	// The pause outlasts the probes that the isolation starts.
	peer := n.peers[0]
	n.SetLink(func(*virtual.Host, virtual.Packet) {})
	require.True(t, n.RunUntil(time.Minute, func() bool { return peer.Transport.Stats().Sent["ping"].Datagrams > 3 }))
	peer.host.Pause()
	n.RunFor(8 * time.Second)
	n.setDelay(virtual.DefaultDelay)
	peer.host.Resume()
	n.RunFor(100 * time.Millisecond)
	require.Zero(t, peer.Groups.Statuses()[0].Suspects)
}

func TestSimultaneousCrashesAreReplacedInOneEpoch(t *testing.T) {
	n := startNetwork(t, 90, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	crashPeers(slices.DeleteFunc(n.listMembers(config), func(peer *testPeer) bool { return config.FindSlot(peer.Transport.Self())%4 != 0 }))
	// An anchor alone would not notice the last crash within this time.
	require.Equal(t, config.Epoch+1, n.waitUntilHealthy(25 * time.Second)[0].Epoch)
}
