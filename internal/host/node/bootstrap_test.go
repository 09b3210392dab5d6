package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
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

// Each successor keeps most members, so only all of them together make the route of the bootstrap peer useless.
func TestBootstrapPeerThatMissedTheReplacementOfAGroupLearnsItsRoute(t *testing.T) {
	slowtest.Skip(t)
	for _, resumeDelay := range []time.Duration{0, 10 * time.Minute} {
		t.Run(resumeDelay.String(), func(t *testing.T) {
			n := startNetwork(t, 8, 8, 0, cluster.ShortenLists, cluster.DisableResizes)
			n.Parameters.Bootstrap = []ring.Contact{{Address: n.MakeAddress(2 + len(n.Peers))}}
			n.AddPeers(1)
			former, bootstrap := slices.Clone(n.Peers[:8]), n.Peers[8]
			bootstrap.SetClientOnly(true)
			cluster.CrashPeers(former)
			n.RestartPeers(former)
			n.RunFor(time.Minute)
			bootstrap.Host.Pause()
			n.AddPeers(16)
			n.RunFor(30 * time.Second)
			n.SupervisorHost.Kill()
			for _, peer := range former {
				n.StopPeers([]*testPeer{peer})
				n.WaitUntilHealthy(5 * time.Minute)
			}
			n.RunFor(resumeDelay)
			bootstrap.Host.Resume()
			// Each monitor repeats its offer once a minute.
			n.WaitUntil(70*time.Second, func() bool {
				n.replaceClient()
				return n.Get(cluster.BuildName(0)).Err == nil
			})
			n.RequireAllSaved()
		})
	}
}
