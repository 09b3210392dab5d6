package group

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/candidates"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
)

func (g *Manager) newLearners() *candidates.Learners {
	return candidates.NewLearners(candidates.LearnerOptions{
		Transfers: g.transfers, Timing: g.timing, SendHeartbeats: g.detector.SendHeartbeats, OnCopied: g.scheduleTicks,
		HasJoined: func(source *ring.Config) bool {
			return slices.ContainsFunc(g.memberships, func(m *membership) bool {
				return m.state.Has(lifecycle.CaughtUp) && m.config.Prefix.Covers(source.Prefix) && m.config.Supersedes(source.Ref)
			})
		},
		StartRepair: func(repairer *statesync.Repairer, source candidates.Source) {
			g.runRepair(repairer, g.views[source.Tag], nil)
		},
	})
}

// handleInvitation answers at once, because the answer shows that the candidate is alive.
func (g *Manager) handleInvitation(request *rpc.Request, invitation *message.Invitation) {
	if g.IsResigning() || g.retention.IsFull() {
		return
	}
	status := &message.LearnerStatus{Tag: invitation.Tag}
	from := candidates.Inviter{ID: request.From, DefersCopy: invitation.DefersCopy}
	if g.isFullyKnown(invitation.Tag) {
		status.Copied = g.countInvitation(g.views[invitation.Tag], from)
	} else {
		g.requestDescription(invitation.Tag, buildSenderContact(request))
		if _, isPending := g.describing[invitation.Tag]; isPending {
			g.learners.DeferInvitation(invitation.Tag, from)
		}
	}
	request.Reply(status)
}

func (g *Manager) countInvitation(v *view, from candidates.Inviter) (hasCopied bool) {
	return !g.network.Resets.IsReplaced(v.config.Ref) && g.learners.CountInvitation(v.toSource(), from)
}

func (v *view) toSource() candidates.Source { return candidates.Source{Config: v.config, Tag: v.tag} }

// holdsCopy reports whether the store is nearly current for prefix.
func (g *Manager) holdsCopy(prefix keyspace.Prefix) bool {
	return g.learners.HoldsCopy(prefix) || slices.ContainsFunc(g.memberships, func(m *membership) bool {
		return (m.state.Has(lifecycle.CaughtUp) || m.hasTakenOver) && m.config.Prefix.Covers(prefix)
	})
}
