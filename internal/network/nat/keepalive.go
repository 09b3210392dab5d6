package nat

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// keepaliveInterval stays, with its jitter, below the shortest common NAT timeout of 30 s.
	keepaliveInterval = 18 * time.Second
	// maxCheckedFailureCount failed probes separate the checks of a peer to which nothing answers in time.
	maxCheckedFailureCount = 16
	// suspendThreshold is the time between keepalives that indicates a suspension.
	suspendThreshold = 2 * keepaliveInterval
)

// sendKeepalives probes one keepalive target in turn, which also keeps a full-cone mapping open, and sends heartbeats
// to the other relays. A new address starts a check.
func (m *Monitor) sendKeepalives() {
	if m.pauses.MeasureGap(m.env) > suspendThreshold || m.isAddressWithheld != m.cannotAnswerCallers() {
		m.RepeatCheck()
	}
	m.pauses.Mark(m.env)
	// While nothing answers, every second round has only heartbeats.
	m.skipsProbe = !m.skipsProbe && m.failedProbeCount > len(m.keepaliveTargets)
	if !m.skipsProbe {
		m.keepaliveCount++
	}
	for index, keepaliveTarget := range m.keepaliveTargets {
		if index == m.keepaliveCount%len(m.keepaliveTargets) && !m.skipsProbe {
			m.probeKeepaliveTarget(keepaliveTarget)
		} else {
			m.transport.Send(keepaliveTarget.seedPeer, &message.Heartbeat{})
		}
	}
}

func (m *Monitor) probeKeepaliveTarget(keepaliveTarget observation) {
	seedPeers := []ring.Contact{keepaliveTarget.seedPeer}
	compare := func(observations []observation) {
		if len(observations) == 0 {
			m.handleProbeFailure()
			return
		}
		// The earlier failures were those of relays, unless all have failed.
		hasLostRelay := m.failedProbeCount > 0 && m.failedProbeCount < len(m.keepaliveTargets)
		m.failedProbeCount = 0
		if hasLostRelay || observations[0].address != keepaliveTarget.address {
			m.requestCheck()
		}
	}
	if len(m.contact.Relays) == 0 {
		collectObservations(m, seedPeers, &message.Ping{}, getObservedAddress, compare)
	} else {
		collectObservations(m, seedPeers, &message.RelayRequest{}, getAcceptedAddress, compare)
	}
}

// handleProbeFailure starts a check with backoff, once all keepalive targets have failed. A slow network
// looks the same, and new relays would only add to its load.
func (m *Monitor) handleProbeFailure() {
	m.failedProbeCount++
	first := max(len(m.keepaliveTargets), 2)
	if m.failedProbeCount == first || m.failedProbeCount == 4*first || m.failedProbeCount%maxCheckedFailureCount == 0 {
		m.requestCheck()
	}
}
