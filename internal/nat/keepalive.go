package nat

import (
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

const (
	// keepaliveInterval stays, with its jitter, below the shortest common NAT timeout of 30 s.
	keepaliveInterval = 18 * time.Second
	// suspendThreshold is the wall time between keepalives that indicates a suspension.
	suspendThreshold = 2 * keepaliveInterval
)

// sendKeepalives probes one partner in turn, which also keeps a full-cone mapping open, and sends heartbeats
// to the other relays. A failed probe or a new address starts a check.
func (m *Monitor) sendKeepalives() {
	// Round(0) strips the monotonic reading, which may stop during a suspension.
	now := m.env.WallTime().Round(0)
	if now.Sub(m.keepaliveTime).Abs() > suspendThreshold || m.isAddressWithheld != m.cannotAnswerCallers() {
		m.RepeatCheck()
	}
	m.keepaliveTime = now
	m.keepaliveCount++
	for index, partner := range m.partners {
		if index == m.keepaliveCount%len(m.partners) {
			m.probePartner(partner)
		} else {
			m.transport.Send(partner.seedPeer, &message.Heartbeat{})
		}
	}
}

func (m *Monitor) probePartner(partner observation) {
	seedPeers := []ring.Contact{partner.seedPeer}
	compare := func(observations []observation) {
		if len(observations) == 0 || observations[0].address != partner.address {
			m.requestCheck()
		}
	}
	if len(m.contact.Relays) == 0 {
		collectObservations(m, seedPeers, &message.Ping{}, getObservedAddress, compare)
	} else {
		collectObservations(m, seedPeers, &message.RelayRequest{}, getAcceptedAddress, compare)
	}
}
