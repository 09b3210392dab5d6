package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/storage/statesync"
)

// IsUrgent implements overload.Urgency: a group of the peer is low on slack. If most of its members seem to be
// missing, the cause is more likely the load, and shorter timeouts would add to it.
func (t relayingTransport) IsUrgent() bool {
	return slices.ContainsFunc(t.manager.memberships, func(m *membership) bool {
		missing := m.getReports().ListVacant() | m.detector.ListUnresponsive(m.config)
		return !m.isReplaced() && m.isSlackLow(missing) && 2*missing.Count() <= m.config.Size()
	})
}

// getCopyUrgency rates the member's copy. The newcomers of an ordinary change give partial votes, so a group with slack needs their
// copies only for its next epoch, which takes a quorum of complete members. It needs every copy once that epoch is late.
func (m *membership) getCopyUrgency() statesync.Urgency {
	newcomers, faultLimit := m.listNewMembers(), m.config.FaultLimit()
	missingCount := (newcomers | m.getReports().ListVacant() | m.detector.ListUnresponsive(m.config)).Count()
	switch {
	case m.config.Origin != ring.OriginChange || m.stalled || m.isEpochLate():
		return statesync.UrgencyHigh
	case newcomers.Has(m.slot) && m.pendingSince == 0 && missingCount <= (faultLimit+1)/2:
		return statesync.UrgencyLow
	case m.state.Has(lifecycle.Joined) && !m.state.Has(lifecycle.TookOver) && missingCount <= 2*faultLimit/3:
		return statesync.UrgencyMedium
	}
	return statesync.UrgencyHigh
}

// isEpochLate reports whether the handoff to the configuration, the agreement on its successor or the handoff to that takes unusually long.
func (m *membership) isEpochLate() bool {
	switch now := m.env.Now(); {
	case len(m.successors) > 0:
		return now-m.frozenAt > m.timing.Stall/2
	case !m.isActive():
		return now-m.createdAt > m.timing.Stall
	default:
		return m.dueSince != 0 && now-m.dueSince > m.timing.Stall/4
	}
}
