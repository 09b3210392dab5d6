package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRestartedRelayedMemberClaimsNoAddress(t *testing.T) {
	slowtest.Skip(t)
	r := startRecording(startNetwork(t, 12, 16, 0, func(timing *ring.Timing) { timing.ListInterval = 2 * time.Minute }))
	r.firewalled[r.MakeAddress(2+len(r.Peers))] = true
	r.AddPeers(1)
	firewalled := r.Peers[len(r.Peers)-1]
	r.restartPeer(firewalled)
	r.WaitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool {
		slot := configs[0].FindSlot(firewalled.Key.ID())
		return slot >= 0 && configs[0].Members[slot].Address == netip.AddrPort{}
	})
	r.restartPeer(firewalled)
	require.False(t, r.RunUntil(2*time.Minute, func() bool { return firewalled.Status().Contact.IsReachable() }))
	require.NotEmpty(t, firewalled.Status().Contact.Relays)
}

func TestRestartedRelayedPeerWithoutASlotClaimsNoAddress(t *testing.T) {
	r := startRecording(startNetwork(t, 12, 4, 0))
	r.firewalled[r.MakeAddress(2+len(r.Peers))] = true
	r.AddPeers(1)
	firewalled := r.Peers[len(r.Peers)-1]
	r.restartPeer(firewalled)
	r.RunFor(time.Minute)
	require.NotEmpty(t, firewalled.Status().Contact.Relays)
	require.Empty(t, firewalled.Groups.Proofs())
	// The firewall keeps its mappings, which all processes forget.
	for _, peer := range r.Peers {
		firewalled.Transport.Send(peer.Status().Contact, &message.Heartbeat{})
	}
	r.RunFor(time.Second)
	for _, peer := range r.Peers {
		r.restartPeer(peer)
	}
	require.False(t, r.RunUntil(2*time.Minute, func() bool { return firewalled.Status().Contact.IsReachable() }))
}
