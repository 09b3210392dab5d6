package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// contactState is what a member knows about the paths in its group beyond the configuration.
type contactState struct {
	// moves are the members whose reports name another endpoint.
	moves []ring.Move
	// relays replace those of the configuration unless they are nil.
	relays []ring.Member
	// lacksRelays is set while the group needs relays, and none of its configuration works.
	lacksRelays    bool
	relaysPingedAt time.Duration
}

// getMember returns the holder of slot at its latest endpoint.
func (m *membership) getMember(slot int) ring.Member {
	if index := slices.IndexFunc(m.moves, func(move ring.Move) bool { return int(move.Slot) == slot }); index >= 0 {
		return ring.NewMember(m.config.Members[slot].ID, m.moves[index].Endpoint)
	}
	return m.config.Members[slot]
}

// updateContacts keeps the members connected without an epoch, and publishes the changes beside the route. While the
// relays of the configuration are few or mostly gone, every member pings the same standby relays, which can then reach it.
func (m *membership) updateContacts() {
	m.moves = m.getReports().ListMoves()
	certified, suspects := m.config.AppendRelays(nil), m.detector.ListSuspects(m.config)
	var running, standby []ring.Member
	for _, relay := range certified {
		if slot := m.config.FindSlot(relay.ID); slot < 0 {
			standby = append(standby, relay)
		} else if current := m.getMember(slot); current.IsReachable() && !suspects.Has(slot) && !m.hasFailedCall(current) {
			running = append(running, current)
		}
	}
	runningCount := len(running) + len(slices.DeleteFunc(slices.Clone(standby), m.hasFailedCall))
	own, isDetermined := m.getContact()
	needsRelays := m.config.Reachable() != m.config.AllSlots() || len(m.moves) > 0 || isDetermined && !own.IsReachable()
	isDegraded := needsRelays && (runningCount < ring.MaxRelays || 2*runningCount <= len(certified))
	if isDegraded {
		standby = m.appendStandbyRelays(standby)
	}
	running = append(running, m.pingRelays(standby)...)
	added := slices.DeleteFunc(slices.Clone(running), func(relay ring.Member) bool { return slices.Contains(certified, relay) })
	m.relays, m.lacksRelays = nil, needsRelays && runningCount == 0
	if isDegraded || len(added) > 0 {
		m.relays = running
	}
	m.router.SetHints(m.config.Ref, ring.Hints{Moves: m.moves, Relays: added})
}

func (s *services) hasFailedCall(peer ring.Member) bool {
	return s.transport.GetLink(peer.ID).FailureCount > 0
}

// appendStandbyRelays adds the members that have become reachable and then peers of the candidate list, up to ring.MaxStandbyRelays.
func (m *membership) appendStandbyRelays(relays []ring.Member) []ring.Member {
	var offered []ring.Member
	for _, move := range m.moves {
		if move.IsReachable() && !m.config.Reachable().Has(int(move.Slot)) {
			offered = append(offered, m.getMember(int(move.Slot)))
		}
	}
	// Colluders can report any address for themselves.
	offered = offered[:min(len(offered), ring.MaxRelays)]
	if list := m.findList(); list != nil {
		offered = append(offered, m.config.SelectStandbyRelays(list.Candidates)...)
	}
	addedCount := 0
	for _, relay := range offered {
		if addedCount < ring.MaxStandbyRelays && !slices.Contains(relays, relay) {
			relays, addedCount = append(relays, relay), addedCount+1
		}
	}
	return relays
}

// pingRelays keeps a NAT mapping open to each of relays, and returns those that answer.
func (m *membership) pingRelays(relays []ring.Member) (answering []ring.Member) {
	isDue := len(relays) > 0 && m.tryStartInterval(&m.relaysPingedAt, m.timing.Heartbeat*3/4)
	for _, relay := range relays {
		if relay.ID == m.key.ID() {
			answering = append(answering, relay)
			continue
		}
		link := m.transport.GetLink(relay.ID)
		if isDue || !env.IsRecent(link.LastSent, m.env.Now(), m.timing.Heartbeat) {
			options := rpc.CallOptions{Timeout: m.timing.Probe, IsAddressFixed: true}
			m.transport.Call(relay.ToContact(), &message.Ping{}, options, func(message.Message, error) { m.scheduleTick(m.timing.Debounce) })
		}
		if link.FailureCount == 0 && env.IsRecent(link.LastReceived, m.env.Now(), 2*m.timing.Heartbeat) {
			answering = append(answering, relay)
		}
	}
	return answering
}

// hasManyMoves reports whether moves are worth an epoch of their own, which spares other processes the search for hints.
// Members report their own, so it takes more than the colluders have: over the fault limit, or most of the relays. Only the
// tests of addresses that have ended after the genesis need fewer.
func (m *membership) hasManyMoves(moves []ring.Move) bool {
	movedCount, lostCount, testedCount := 0, 0, 0
	for _, move := range moves {
		old := m.config.Members[move.Slot]
		if move.Address == old.Address && move.IsUnconfirmed == old.IsUnconfirmed {
			continue
		}
		movedCount++
		if old.IsReachable() {
			lostCount++
		} else if old.IsUnconfirmed && m.config.Epoch <= initialEpochCount {
			testedCount++
		}
	}
	relayCount := m.config.Reachable().Count() + len(m.config.GetOutsideRelays())
	return movedCount > m.config.FaultLimit() || 2*lostCount > relayCount || testedCount > m.config.Size()/8
}

// relayingTransport reaches the members on the paths that updateContacts has found.
type relayingTransport struct {
	rpc.Transport
	manager *Manager
}

func (t relayingTransport) Send(to ring.Contact, m message.Message) {
	t.Transport.Send(t.updateContact(to), m)
}

func (t relayingTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if !options.IsAddressFixed {
		to = t.updateContact(to)
	}
	return t.Transport.Call(to, m, options, onReply)
}

// updateContact replaces a contact that comes from a configuration.
func (t relayingTransport) updateContact(to ring.Contact) ring.Contact {
	for _, m := range t.manager.memberships {
		if len(m.relays)+len(m.moves) == 0 || m.isReplaced() {
			continue
		}
		slot := m.config.FindSlot(to.ID)
		if slot < 0 || to.ToMember() != m.config.Members[slot] {
			continue
		}
		current, relays := m.getMember(slot), m.relays
		if len(relays) == 0 && current == to.ToMember() {
			continue
		}
		if len(relays) == 0 {
			relays = m.config.AppendRelays(nil)
		}
		contact := current.ToContact()
		contact.Relays = ring.AppendMemberRelays(nil, relays, current, slot)
		return contact
	}
	return to
}
