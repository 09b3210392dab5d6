package group

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// requireAdmission returns handler behind the admission rule, for a message that costs signature checks or a large
// reply. The rule applies only to strangers, so that a member's lookups cannot use up the budget of its maintenance.
func requireAdmission[M message.Message](g *Manager, handler func(*rpc.Request, M)) func(*rpc.Request, M) {
	return func(request *rpc.Request, m M) {
		if g.isKnownSender(request.From) || request.Admit(overload.Work{Class: overload.ClassMembership, IgnoresUplink: true}) {
			handler(request, m)
		}
	}
}

// isKnownSender reports whether id is a supervisor, or a member of a configuration that the peer holds, waits for or copies.
func (g *Manager) isKnownSender(id identity.ID) bool {
	hasSender := func(v *view) bool { return v.config.FindSlot(id) >= 0 }
	return g.network.IsSupervisor(id) ||
		slices.ContainsFunc(g.memberships, func(m *membership) bool {
			return hasSender(m.view) || slices.ContainsFunc(m.predecessors, hasSender) || slices.ContainsFunc(m.listRelatedViews(), hasSender)
		}) || g.learners.HasSourceMember(id)
}
