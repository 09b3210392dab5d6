package node_test

import (
	"testing"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

// testNetwork adds the steps that only this package's tests need to the fixture.
type testNetwork struct{ *cluster.Cluster }

type testPeer = cluster.Peer

func startNetwork(t *testing.T, peerCount, groupSize int, depth uint8, adjust ...func(*ring.Timing)) *testNetwork {
	t.Helper()
	options := cluster.Options{PeerCount: peerCount, GroupSize: groupSize, Depth: depth, AdjustTiming: adjust}
	return &testNetwork{cluster.Start(t, options)}
}

// startDisjointGroups returns a network without a supervisor, in which no peer holds two slots.
func startDisjointGroups(t *testing.T, depth uint8) (*testNetwork, []*ring.Config) {
	n := startNetwork(t, 7<<depth, 7, depth, cluster.DisableResizes)
	return n, n.SeparateGroups()
}

// startGroupOf16 returns one group with a quorum of 11, a majority of 9 and a fault limit of 5, beside 16 spare peers.
func startGroupOf16(t *testing.T) (n *testNetwork, members []*testPeer) {
	n = startNetwork(t, 32, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	return n, n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
}
