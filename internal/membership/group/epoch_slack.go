package group

import "slices"

// IsUrgent implements overload.Urgency: a group of the peer is low on slack. If most of its members seem to be
// missing, the cause is more likely the load, and shorter timeouts would add to it.
func (t relayingTransport) IsUrgent() bool {
	return slices.ContainsFunc(t.manager.memberships, func(m *membership) bool {
		missing := m.getReports().ListVacant() | m.detector.ListUnresponsive(m.config)
		return !m.isReplaced() && m.isSlackLow(missing) && 2*missing.Count() <= m.config.Size()
	})
}
