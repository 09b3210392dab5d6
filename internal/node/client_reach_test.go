package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func (n *testNetwork) getFirstHealth() string { return n.Supervisor.Status().Groups[0].Health }

// startRelayedGroup returns a network whose peers are public, but have all restarted as relayed. Without
// hasNewPorts, nobody can dial them back.
func startRelayedGroup(t *testing.T, hasNewPorts bool) *recorder {
	r := startRecording(startNetwork(t, 4, 4, 0))
	r.HasNewPorts = hasNewPorts
	for _, peer := range r.Peers {
		r.stores[peer].SetState("node/relayed", []byte{1})
		r.stores[peer].Sync(func() {})
		r.firewalled[peer.Host.Address()] = false
	}
	r.RunFor(time.Second)
	for _, peer := range r.Peers {
		r.restartPeer(peer)
	}
	r.RunFor(20 * time.Minute)
	r.Client.Router.Add(r.Supervisor.Proofs()[0])
	return r
}

func TestGroupWithoutAPublicMemberIsUnavailable(t *testing.T) {
	slowtest.Skip(t)
	r := startRelayedGroup(t, false)
	require.Error(t, r.Get(cluster.BuildName(0)).Err)
	require.Equal(t, coordinator.HealthUnavailable, r.getFirstHealth())

	// A new peer claims its address untested.
	r.firewalled[r.MakeAddress(2+len(r.Peers))] = false
	r.AddPeers(1)
	r.restartPeer(r.Peers[4])
	require.True(t, r.RunUntil(time.Hour, func() bool { return r.getFirstHealth() == coordinator.HealthOK }))
	r.RequireAllSaved()
}

func TestPublicPeersThatAllRestartAsRelayedClaimAnAddress(t *testing.T) {
	slowtest.Skip(t)
	r := startRelayedGroup(t, true)
	r.RequireAllSaved()
	require.Equal(t, coordinator.HealthOK, r.getFirstHealth())
}
