package group

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

// A recovered configuration serves before its newcomers have copied the range, because its proof already
// shows that no predecessor has a quorum. A newcomer gives partial votes, which vouch only for its own
// acknowledgements. It is a source for those in a catch-up, and after a freeze or a promise. Agreement and
// certificates still need a quorum of ready members. A member that is late in an ordinary handoff does the same
// once the predecessor has retired, or else each slow copy would cost a vote. spec/partial.pml checks that.

func (m *membership) getCoverage() lifecycle.Read { return m.state.GetCoverage(m.allowsPartialVotes()) }

// allowsPartialVotes reports whether v is a proven recovery, or an ordinary successor whose predecessor has retired.
func (v *view) allowsPartialVotes() bool {
	return v.proof != nil && (v.config.Origin == ring.OriginRecovery || v.config.Origin == ring.OriginChange && v.isActive())
}

// precedesConfig reports whether this process, which now joins v, started before v could save a write.
// Otherwise its disk may be an old image, which has lost both the membership and its acknowledgements.
// Invitations are no proof: they can come from members that have missed the recovery. An old image then counts against f.
func (g *Manager) precedesConfig(v *view) bool {
	return g.store.IsNew() ||
		slices.ContainsFunc(g.memberships, func(m *membership) bool {
			return v.succeeds(m.view) && (m.state.Has(lifecycle.CaughtUp) || m.state.Has(lifecycle.Joined))
		}) || g.learners.IsInvitedByPredecessor(v.config)
}
