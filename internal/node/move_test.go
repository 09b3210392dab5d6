package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/netfile"
	"pollen.example/pollen/internal/ring"
)

// isReady reports whether the peer has replaced its former identity, and has caught up in all its slots.
func (p *testPeer) isReady() bool {
	status := p.Status()
	return !status.HasUnreplacedIdentity && !slices.ContainsFunc(status.Memberships, func(slot group.Status) bool { return slot.State == "catching_up" })
}

func TestPeersOfANetworkWithoutSparesMoveOneByOne(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, func(timing *ring.Timing) { *timing = netfile.LocalTiming() })
	n.RunFor(10 * time.Second)
	var maxDuration time.Duration
	var startRead func()
	startRead = func() {
		startedAt := n.Now()
		n.client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{Timeout: 10 * time.Second}, func(lookup.GetResult) {
			maxDuration = max(maxDuration, n.Now()-startedAt)
			n.After(100*time.Millisecond, startRead)
		})
	}
	startRead()
	for _, peer := range slices.Concat(n.peers, n.peers) {
		peer.Leave()
		crashPeers([]*testPeer{peer})
		n.RunFor(300 * time.Millisecond)
		n.restartFromCopies([]*testPeer{peer})
		require.True(t, n.RunUntil(time.Minute, peer.isReady))
	}
	n.RunFor(20 * time.Second)
	require.Less(t, maxDuration, promisedLatency)
	require.Zero(t, n.findMaxGeneration())
	n.requireAllSaved()
}
