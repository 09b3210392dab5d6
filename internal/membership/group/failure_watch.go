package group

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// watchMembers passes the accusations in the reports to the failure detector.
func (m *membership) watchMembers() {
	accusers := m.getReports().ListMassAccusers()
	if accusers != 0 {
		// The reports of further members that receive nothing may be on their way.
		m.watcher.RequireReplies(accusers | m.detector.ListSuspects(m.config))
	}
	monitors, accused := m.config.Monitors(), m.getReports().ListAccused()
	if 3*(monitors&m.detector.ListSuspects(m.config)).Count() > 2*monitors.Count() {
		// Too few monitors may be left to notice silence.
		accused = m.config.AllSlots()
	}
	if age := m.env.Now() - m.createdAt; monitors.Has(m.slot) && age < m.timing.Heartbeat {
		// A silent new member has probably failed as a candidate.
		accused |= m.listNewMembers() &^ m.listHeardSince(m.config, m.createdAt)
	}
	// After a partition, the reports of the other side accuse all of this one.
	confirmed := m.getReports().TallySuspects(m.config.AllSlots()&^accusers, m.config.FaultLimit()+1)
	m.scheduleTick(max(m.timing.Debounce, m.watcher.ProbeMembers(accused, confirmed)))
}

// listNewMembers returns the members that got their slot in this epoch.
func (v *view) listNewMembers() ring.Slots {
	if len(v.predecessors) == 0 {
		return 0
	}
	return v.config.ListAbsentFrom(v.predecessors[0].config)
}

// listHeardSince returns the members of config from which a datagram has arrived after since.
func (s *services) listHeardSince(config *ring.Config, since time.Duration) (heard ring.Slots) {
	for slot, member := range config.Members {
		if s.transport.GetLink(member.ID).LastReceived > max(since, 0) {
			heard = heard.With(slot)
		}
	}
	return heard
}

func (g *Manager) handleOverdueProbe() {
	for _, m := range g.memberships {
		if m.isActive() && !m.isReplaced() {
			m.watcher.HandleOverdue()
			m.scheduleTick(g.timing.Debounce)
		}
	}
}

// listCorrelatedFailures returns the members that are overdue or suspects, if they are so many that
// the group may lose its quorum. Their candidates are invited before the probes time out.
// Without prompt answers from a majority, the cause is more likely a slow network.
func (m *membership) listCorrelatedFailures() ring.Slots {
	missing := m.watcher.ListMissing()
	if 2*missing.Count() > m.config.FaultLimit() && m.config.Size()-missing.Count() >= m.config.Majority() {
		return missing
	}
	return 0
}

func (g *Manager) handleFailureNotice(request *rpc.Request, notice *message.FailureNotice) {
	m := g.findMembership(notice.Tag)
	if m == nil {
		return
	}
	if slot := m.config.FindSlot(request.From); slot >= 0 {
		m.watcher.HandleNotice(slot, notice.Overdue)
	} else if m.isActive() && !m.isReplaced() {
		m.watcher.HandleClientNotice(notice.Overdue)
	}
}
