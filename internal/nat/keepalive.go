package nat

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

const (
	// keepaliveInterval stays, with its jitter, below the shortest common NAT timeout of 30 s.
	keepaliveInterval = 18 * time.Second
	// maxMappingLifetime is above the longest common NAT timeout.
	maxMappingLifetime = 6 * time.Minute
	// suspendThreshold is the wall time between keepalives that indicates a suspension.
	suspendThreshold = 2 * keepaliveInterval
)

// sendKeepalives probes one partner in turn, which also keeps a full-cone mapping open, and
// sends heartbeats to the other relays. A failed probe or a new address starts a check.
func (m *Monitor) sendKeepalives() {
	// Round(0) strips the monotonic reading, which may stop during a suspension.
	now := m.env.WallTime().Round(0)
	if now.Sub(m.keepaliveTime).Abs() > suspendThreshold || m.contact.IsReachable() && m.needsRelays() {
		m.repeatCheck()
	}
	m.keepaliveTime = now
	m.keepaliveCount++
	for index, partner := range m.partners {
		if index == m.keepaliveCount%len(m.partners) {
			m.probePartner(partner)
		} else if !m.contact.IsReachable() {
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
	if m.contact.IsReachable() {
		collectObservations(m, seedPeers, &message.Ping{}, getObservedAddress, compare)
	} else {
		collectObservations(m, seedPeers, &message.RelayRequest{}, m.getAcceptedAddress, compare)
	}
}

func getObservedAddress(pong *message.Pong) netip.AddrPort { return pong.Observed }
