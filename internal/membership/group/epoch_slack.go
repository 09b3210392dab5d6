package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// IsUrgent implements overload.Urgency: a group of the peer is low on slack. If most of its members seem to be
// missing, the cause is more likely the load, and shorter timeouts would add to it.
func (t relayingTransport) IsUrgent() bool {
	return slices.ContainsFunc(t.manager.memberships, func(m *membership) bool {
		missing := m.getReports().ListVacant() | m.detector.ListUnresponsive(m.config)
		return !m.isReplaced() && m.isSlackLow(missing) && 2*missing.Count() <= m.config.Size()
	})
}

// mayCopyInBackground reports whether the group can do without the member's copy for now: the member is one of a few
// newcomers of an ordinary change, which give partial votes, the others have kept half of the slack, and no further epoch
// is pending. That needs a quorum of complete members.
func (m *membership) mayCopyInBackground() bool {
	newcomers := m.listNewMembers()
	missing := newcomers | m.getReports().ListVacant() | m.detector.ListUnresponsive(m.config)
	isHandoffLate := !m.isActive() && m.env.Now()-m.createdAt > m.timing.Stall
	isNeeded := isHandoffLate || m.stalled || m.pendingSince != 0
	return m.config.Origin == ring.OriginChange && newcomers.Has(m.slot) && !isNeeded && missing.Count() <= (m.config.FaultLimit()+1)/2
}
