package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The supervisor keeps only the latest two nonces of each peer, which replayed ones must not displace.
func TestReplayedNoncesMakeNoCertifiedReadFallBack(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, disableRotation, func(timing *ring.Timing) {
		timing.CertificateLifetime, timing.Lease = certificateLifetime, time.Minute
	})
	var recorded []virtual.Packet
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if n.Deliver(virtual.DefaultDelay, packet); packet.To == n.supervisorHost.Address() {
			recorded = append(recorded, packet)
		}
	})
	n.RunFor(3 * time.Minute)
	n.setDelay(virtual.DefaultDelay)
	n.requireReadPath(lookup.CertifiedCounts{Answered: 1}, lookup.GetOptions{})
	replayCount := 0
	env.Repeat(n.supervisorHost, 10*time.Millisecond, func() {
		replayCount++
		n.Deliver(0, recorded[replayCount%len(recorded)])
	})
	var fallbackCount uint64
	for range 24 {
		n.RunFor(5 * time.Second)
		result, counts := n.readWithCounts(buildName(0), lookup.GetOptions{})
		require.Equal(t, n.saved[buildName(0)], string(result.Record.Value))
		fallbackCount += counts.FellBack
	}
	require.Zero(t, fallbackCount, "reads that fell back")
}

// A restarted peer has forgotten its previous nonce, and must not lose an origin for that.
func TestRestartedPeerGivesTheSupervisorANonceAtOnce(t *testing.T) {
	n := startCertifiedNetwork(t)
	peer := n.peers[0]
	var requests []*message.OriginRequest
	n.isCallDropped = func(sender *testPeer, _ ring.Contact, m message.Message) bool {
		if request, isPoll := m.(*message.OriginRequest); isPoll && sender == peer {
			requests = append(requests, request)
		}
		return false
	}
	n.RunFor(n.parameters.Timing.Lease)
	previous := requests[len(requests)-1].Nonce
	crashPeers(n.peers[:1])
	n.restartPeers(n.peers[:1])
	n.RunFor(time.Second)
	require.Equal(t, previous, *requests[len(requests)-1].Previous)
}
