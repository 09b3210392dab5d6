package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProvisionalClaimsSurviveARestartAndEndBesideAPublicPeer(t *testing.T) {
	r := startRelayedGroup(t, true)
	listClaimants := func() []*testPeer {
		return slices.DeleteFunc(slices.Clone(r.peers[:4]), func(peer *testPeer) bool { return !peer.Status().Contact.IsReachable() })
	}
	claimants := listClaimants()
	require.NotEmpty(t, claimants)
	require.False(t, r.RunUntil(10*time.Minute, func() bool { return !slices.Equal(claimants, listClaimants()) }))

	for _, peer := range claimants {
		r.restartPeer(peer)
		require.True(t, r.RunUntil(15*time.Second, func() bool { return peer.Status().Contact.IsReachable() }))
	}

	r.addPeers(1)
	require.True(t, r.RunUntil(r.parameters.Timing.Lease, func() bool { return !claimants[0].Status().Contact.IsReachable() }))
	r.RunFor(5 * time.Minute)
	r.requireAllSavedThrough(r.supervisor.Proofs()...)
}

func TestPeerThatRestartsInAnOutageOfItsRelaysClaimsNoAddress(t *testing.T) {
	r := startRecording(startNetwork(t, 12, 4, 0))
	r.firewalled[r.makeAddress(2+len(r.peers))] = true
	r.addPeers(1)
	firewalled := r.peers[12]
	r.restartPeer(firewalled)
	r.RunFor(time.Minute)
	require.NotEmpty(t, firewalled.Status().Contact.Relays)
	require.Empty(t, firewalled.Groups.Proofs())
	crashPeers(r.peers[:12])
	require.True(t, r.RunUntil(5*time.Minute, func() bool { return len(firewalled.Status().Contact.Relays) == 0 }))
	r.RunFor(time.Second)
	r.restartPeer(firewalled)
	require.False(t, r.RunUntil(2*time.Minute, func() bool { return firewalled.Status().Contact.IsReachable() }))
}
