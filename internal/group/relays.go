package group

import (
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// candidateRelayCount is the number of reachable candidates that a group without enough monitors asks to relay.
const candidateRelayCount = 12

// reviewRelays keeps the members behind NAT connected while the monitors, their only relays in the configuration, are
// few or mostly gone. Every member then pings the first reachable candidates of the list, so that those can relay to it.
func (m *membership) reviewRelays() {
	monitors, list := m.config.Monitors()&m.config.Reachable(), m.findList()
	running := monitors &^ m.detector.ListSuspects(m.config)
	m.relays = nil
	if m.config.Reachable() == m.config.AllSlots() || running.Count() >= getMinReachableCount(m.config) && 2*running.Count() > monitors.Count() {
		return
	}
	for slot := range running.All() {
		m.relays = append(m.relays, m.config.Members[slot])
	}
	isPingDue := m.tryStartInterval(&m.relaysPingedAt, m.timing.heartbeat*3/4)
	for _, candidate := range listReachableCandidates(m.config, list, candidateRelayCount) {
		if isPingDue {
			m.transport.Call(candidate, &message.Ping{}, rpc.CallOptions{Timeout: m.timing.probe}, func(message.Message, error) { m.scheduleTick(m.timing.debounce) })
		}
		if env.IsRecent(m.transport.GetLink(candidate.ID).LastReceived, m.env.Now(), 2*m.timing.heartbeat) {
			m.relays = append(m.relays, candidate.ToMember())
		}
	}
}

// listReachableCandidates returns the first maxCount distinct reachable peers of list that are not in config. list may be nil.
func listReachableCandidates(config *ring.Config, list *ring.CandidateList, maxCount int) (reachable []ring.Contact) {
	for index := 0; list != nil && index < len(list.Candidates) && len(reachable) < maxCount; index++ {
		candidate := list.Candidates[index]
		isListed := func(other ring.Contact) bool { return other.ID == candidate.ID }
		if candidate.IsReachable() && config.FindSlot(candidate.ID) < 0 && !slices.ContainsFunc(reachable, isListed) {
			reachable = append(reachable, candidate)
		}
	}
	return reachable
}

// relayingTransport reaches the members behind NAT through the relays that reviewRelays has chosen.
type relayingTransport struct {
	rpc.Transport
	manager *Manager
}

func (t relayingTransport) Send(to ring.Contact, m message.Message) {
	t.Transport.Send(t.replaceRelays(to), m)
}

func (t relayingTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	return t.Transport.Call(t.replaceRelays(to), m, options, onReply)
}

func (t relayingTransport) replaceRelays(to ring.Contact) ring.Contact {
	for _, m := range t.manager.memberships {
		if len(m.relays) == 0 || to.IsReachable() {
			continue
		}
		if slot := m.config.FindSlot(to.ID); slot >= 0 && !m.isReplaced() {
			return ring.Contact{ID: to.ID, Relays: ring.AppendMemberRelays(nil, m.relays, m.config, slot)}
		}
	}
	return to
}
