package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestProvisionalClaimsSurviveARestartAndEndBesideAPublicPeer(t *testing.T) {
	slowtest.Skip(t)
	r := startRelayedGroup(t, true)
	listClaimants := func() []*testPeer {
		return slices.DeleteFunc(slices.Clone(r.Peers[:4]), func(peer *testPeer) bool { return !peer.Status().Contact.IsReachable() })
	}
	claimants := listClaimants()
	require.NotEmpty(t, claimants)
	require.False(t, r.RunUntil(10*time.Minute, func() bool { return !slices.Equal(claimants, listClaimants()) }))

	for _, peer := range claimants {
		r.restartPeer(peer)
		require.True(t, r.RunUntil(15*time.Second, func() bool { return peer.Status().Contact.IsReachable() }))
	}

	r.AddPeers(1)
	require.True(t, r.RunUntil(r.Parameters.Timing.Lease, func() bool { return !claimants[0].Status().Contact.IsReachable() }))
	r.RunFor(5 * time.Minute)
	r.requireAllSavedThrough(r.Supervisor.Proofs()...)
}

func TestPeerThatRestartsInAnOutageOfItsRelaysClaimsNoAddress(t *testing.T) {
	r := startRecording(startNetwork(t, 12, 4, 0))
	r.firewalled[r.MakeAddress(2+len(r.Peers))] = true
	r.AddPeers(1)
	firewalled := r.Peers[12]
	r.restartPeer(firewalled)
	r.RunFor(time.Minute)
	require.NotEmpty(t, firewalled.Status().Contact.Relays)
	require.Empty(t, firewalled.Groups.Proofs())
	cluster.CrashPeers(r.Peers[:12])
	require.True(t, r.RunUntil(5*time.Minute, func() bool { return len(firewalled.Status().Contact.Relays) == 0 }))
	r.RunFor(time.Second)
	r.restartPeer(firewalled)
	require.False(t, r.RunUntil(2*time.Minute, func() bool { return firewalled.Status().Contact.IsReachable() }))
}

// Two withdrawn addresses wait for the batch interval of a minute.
func TestGroupTakesAReachableMemberSoonAfterItsLastAddressesAreWithdrawn(t *testing.T) {
	slowtest.Skip(t)
	r := startRecording(startNetwork(t, 12, 7, 0, cluster.DisableResizes))
	r.HasNewPorts = true
	getConfig := func() *ring.Config { return r.Supervisor.Proofs()[0].Config() }
	hidePeers := func(peers []*testPeer, timeout time.Duration) bool {
		for _, peer := range peers {
			r.firewalled[peer.Host.Address()] = true
			r.restartPeer(peer)
		}
		return r.RunUntil(timeout, func() bool {
			reachable := listReachableMembers(r.testNetwork, getConfig())
			return len(reachable) > 0 && !slices.ContainsFunc(reachable, func(peer *testPeer) bool { return slices.Contains(peers, peer) })
		})
	}
	for getConfig().Reachable().Count() > 2 {
		require.True(t, hidePeers(listReachableMembers(r.testNetwork, getConfig())[:1], 5*time.Minute))
	}
	require.Greater(t, getConfig().Epoch, uint64(4))
	startedAt := r.Now()
	require.True(t, hidePeers(listReachableMembers(r.testNetwork, getConfig()), 5*time.Minute))
	knownbug.ExpectMiss(t, "time without a reachable member", r.Now()-startedAt, 55*time.Second, 150*time.Second)
}
