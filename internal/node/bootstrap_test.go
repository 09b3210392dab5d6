package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The supervisor is the only bootstrap contact of a test network.
func TestJoiningPeersFetchRoutesFromSeedPeers(t *testing.T) {
	n := startNetwork(t, 40, 8, 2)
	n.RunFor(time.Minute)
	previous := n.supervisor.Transport.Stats().Sent["route_reply"]
	require.NotZero(t, previous.Datagrams)
	n.addPeers(40)
	n.RunFor(10 * time.Second)
	for _, peer := range n.peers {
		require.Len(t, peer.Router.Routes(), 4, "routes of peer %d", peer.index)
	}
	require.Equal(t, previous, n.supervisor.Transport.Stats().Sent["route_reply"])
}
