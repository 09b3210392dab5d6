package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The supervisor cannot tell an old nonce from a new one, and keeps only the latest few of each peer.
func TestKnownBugReplayedNoncesMakeCertifiedReadsFallBack(t *testing.T) {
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
	knownbug.ExpectFailure(t, "reads that fell back", func(t require.TestingT) { require.Zero(t, fallbackCount, "reads that fell back") })
}
