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
	previous := n.Supervisor.Transport.Stats().Sent["route_reply"]
	require.NotZero(t, previous.Datagrams)
	n.AddPeers(40)
	n.RunFor(10 * time.Second)
	for _, peer := range n.Peers {
		require.Len(t, peer.Router.Routes(), 4, "routes of peer %d", peer.Index)
	}
	require.Equal(t, previous, n.Supervisor.Transport.Stats().Sent["route_reply"])
}
