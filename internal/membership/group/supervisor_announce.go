package group

import (
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
)

// firstAnnouncerCount is the number of members that announce a configuration as it activates.
const firstAnnouncerCount = 2

// contactSupervisor announces the configuration while it lacks a countersignature or a current
// list. Members take turns at random, so that a group announces a few times per heartbeat.
func (m *membership) contactSupervisor() {
	list := m.findList()
	if number := list.GetNumber(); number != m.seenListNumber || m.listSeenAt == 0 {
		m.seenListNumber, m.listSeenAt = number, m.env.Now()
	}
	// The recipients of a list may defer it while learners copy.
	isOverdue := m.env.Now()-m.listSeenAt > m.network.Timing.ListInterval*3/2+m.timing.Batch
	isUrgent, interval := m.needsCountersignature(m.network) || m.config.IsListExhausted() || m.lacksCandidates, m.timing.Tick*3/4
	if !isUrgent {
		// The supervisor pushes a list as soon as it has one.
		interval = m.timing.Heartbeat * 3 / 4
	}
	// Members without a relay find each other through the list, so each needs the newest.
	suspects := m.detector.ListSuspects(m.config)
	isDisconnected := m.contacts.LacksRelays() && (list == nil || suspects.Count() > m.config.FaultLimit())
	isDue := (isUrgent || list == nil || isOverdue || isDisconnected) && len(m.successors) == 0 && m.tryStartInterval(&m.announcedAt, interval)
	if isDue && (isDisconnected || m.env.Random().IntN(m.config.Size()) == 0) {
		m.announce()
	}
}

// requestListForRecovery asks the supervisor for a list if a recovery that is not yet active has exhausted the last one.
// Each member asks, because they exchange no reports before the activation.
func (m *membership) requestListForRecovery() {
	if m.config.Origin == ring.OriginRecovery && m.awaitsList() && m.tryStartInterval(&m.announcedAt, m.timing.Tick*3/4) {
		m.announce()
	}
}

// offerRoute spreads the configuration if it keeps few reachable members of a predecessor. Other peers refresh
// a route by asking those, and once all have left, only the supervisor could name the successor. Several
// steps without the supervisor can have that effect together, on a peer that has missed them.
func (m *membership) offerRoute() {
	mayBeUnknown := len(m.proof.Steps) > 1 || slices.ContainsFunc(m.predecessors, func(predecessor *view) bool {
		keptCount := 0
		for slot := range predecessor.config.Reachable().All() {
			if slices.Contains(m.config.Members, predecessor.config.Members[slot]) {
				keptCount++
			}
		}
		return keptCount <= m.config.FaultLimit()
	})
	interval := min(m.env.Now()-m.createdAt, 2*m.timing.Batch) / 2
	if mayBeUnknown && m.config.Monitors().Has(m.slot) && m.tryStartInterval(&m.offeredAt, max(interval, m.timing.Tick)) {
		m.router.OfferRoute(m.config.Ref)
	}
}

// isFirstAnnouncer reports whether the member announces the configuration as it activates.
func (m *membership) isFirstAnnouncer() bool {
	return (m.slot+int(m.hash[0]))%m.config.Size() < firstAnnouncerCount
}

func (m *membership) announce() { m.announceTo(m.network.RankSigners(m.config.Prefix)) }

// announceTo tries supervisors in turn. If the one that answers does not sign the group's lists, it names the one that does.
func (m *membership) announceTo(supervisors []ring.Contact) {
	if len(supervisors) == 0 || m.state.Has(lifecycle.Stopped) {
		return
	}
	announcement := &message.Announcement{Proof: m.proof, ListNumber: m.findList().GetNumber()}
	announcement.RecordCount, announcement.ByteCount = m.store.Usage(m.config.Prefix)
	options := rpc.CallOptions{Timeout: 2 * time.Second}
	rpc.Call(m.transport, supervisors[0], announcement, options, func(assignment *message.Assignment, err error) {
		if err != nil || m.state.Has(lifecycle.Stopped) {
			m.announceTo(supervisors[1:])
			return
		}
		wasNeeded := m.needsCountersignature(m.network)
		m.manager.acceptAssignment(assignment)
		if wasNeeded && !m.needsCountersignature(m.network) {
			m.sendToMembers([]*ring.Config{m.config}, &message.Update{Tag: m.tag, Countersignature: &m.proof.Signature})
		}
		m.announceTo(slices.DeleteFunc(supervisors[1:], func(next ring.Contact) bool {
			return assignment.Signer == nil || next.ID != *assignment.Signer
		}))
	})
}

func (g *Manager) handleAssignment(request *rpc.Request, assignment *message.Assignment) {
	if errors.Is(g.network.CheckValidity(assignment.Proof.Config().Ref), ring.ErrUnknownReset) {
		// The supervisor repeats it, and the peer fetches the reset meanwhile.
		return
	}
	g.acceptCountersigned(assignment.Proof)
	if !g.network.IsSupervisor(request.From) || !g.deferList(assignment.List) {
		g.acceptList(assignment.List)
	}
	request.Reply(&message.Ack{})
}

func (g *Manager) acceptAssignment(assignment *message.Assignment) {
	g.acceptCountersigned(assignment.Proof)
	g.acceptList(assignment.List)
}

func (g *Manager) acceptCountersigned(proof *ring.Proof) {
	if proof.Verify(g.network) != nil {
		return
	}
	g.Learn(proof)
	if m := g.findMembership(message.NewTag(proof.Config().Hash())); m != nil {
		m.save()
	}
}
