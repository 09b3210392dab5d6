package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
)

// maxLearners limits the ranges for which one peer tracks invitations.
const maxLearners = 64

// learner copies a range that the peer expects to hold soon, and keeps the copy current. The copy yields to lookups. A
// group that runs out of slack does not wait for it: the peer becomes a member, and finishes the copy with priority.
type learner struct {
	*services
	manager *Manager
	source  *view
	// copyRequesters are the inviters whose latest invitation asks for the copy.
	inviters, copyRequesters ring.Slots
	// renewedAt is the time of the latest invitation.
	renewedAt         time.Duration
	isInvited, copied bool
	repairer          statesync.Repairer
	cancelCopy        env.Cancel
	cancelTick        env.Cancel
}

// inviter is the sender of an Invitation, with its flag.
type inviter struct {
	id         identity.ID
	defersCopy bool
}

// handleInvitation answers at once, because the answer shows that the candidate is alive. The
// copy starts only when more than FaultLimit members ask, so colluders cannot cause transfers.
func (g *Manager) handleInvitation(request *rpc.Request, invitation *message.Invitation) {
	status, from := &message.LearnerStatus{Tag: invitation.Tag}, inviter{request.From, invitation.DefersCopy}
	if !g.isFullyKnown(invitation.Tag) {
		g.requestDescription(invitation.Tag, buildSenderContact(request))
		g.rememberInvitation(invitation.Tag, from)
	} else if l := g.countInvitation(g.views[invitation.Tag], from); l != nil {
		status.Copied = l.copied
	}
	request.Reply(status)
}

// rememberInvitation keeps an invitation until the description of its configuration arrives.
func (g *Manager) rememberInvitation(tag message.Tag, from inviter) {
	if _, pending := g.describing[tag]; !pending {
		return
	}
	inviters, _ := g.earlyInviters.Get(tag)
	inviters = slices.DeleteFunc(inviters, func(other inviter) bool { return other.id == from.id })
	if len(inviters) < 2*ring.MaxGroupSize {
		g.earlyInviters.Add(tag, append(inviters, from))
	}
}

func (g *Manager) countEarlyInvitations(v *view) {
	inviters, _ := g.earlyInviters.Get(v.tag)
	g.earlyInviters.Remove(v.tag)
	for _, from := range inviters {
		g.countInvitation(v, from)
	}
}

func (g *Manager) countInvitation(v *view, from inviter) *learner {
	slot := v.config.FindSlot(from.id)
	if slot < 0 || g.network.Resets.IsReplaced(v.config.Ref) {
		return nil
	}
	l := g.findLearner(v)
	if l == nil || l.source != v {
		return nil
	}
	if l.copyRequesters = l.copyRequesters.With(slot); from.defersCopy {
		l.copyRequesters = l.copyRequesters.Without(slot)
	}
	if l.inviters = l.inviters.With(slot); l.inviters.Count() > v.config.FaultLimit() {
		l.followInviters()
	}
	return l
}

// findLearner returns the learner of the range of v, which it creates or moves on to v. It
// returns nil at the limit.
func (g *Manager) findLearner(v *view) *learner {
	for _, l := range g.learners {
		if l.source.config.Prefix == v.config.Prefix {
			if v.config.Supersedes(l.source.config.Ref) {
				l.source, l.inviters, l.copyRequesters = v, 0, 0
			}
			return l
		}
	}
	if len(g.learners) >= maxLearners {
		return nil
	}
	l := &learner{services: &g.services, manager: g, source: v, renewedAt: g.env.Now()}
	l.cancelTick = env.Repeat(g.env, g.timing.tick, l.tick)
	g.learners = append(g.learners, l)
	return l
}

// followInviters extends the learner's lifetime, and starts or stops the copy if more than FaultLimit members ask for that.
func (l *learner) followInviters() {
	l.renewedAt, l.isInvited = l.env.Now(), true
	faultLimit := l.source.config.FaultLimit()
	switch {
	case l.copyRequesters.Count() > faultLimit:
		l.renew()
	case l.cancelCopy != nil && !l.copied && (l.inviters&^l.copyRequesters).Count() > faultLimit:
		l.log("learner paused")
		l.cancelCopy()
		l.cancelCopy = nil
	}
}

// renew extends the learner's lifetime, and starts the copy if it has not started.
func (l *learner) renew() {
	l.renewedAt, l.isInvited = l.env.Now(), true
	if l.cancelCopy != nil {
		return
	}
	l.log("learner started")
	l.cancelCopy = l.transfers.CopyInBackground(l.source.config.Prefix, l.buildSource, func() {
		l.log("learner copied")
		l.copied = true
		for slot := range l.inviters.All() {
			l.transport.Send(l.source.config.Contact(slot), &message.LearnerStatus{Tag: l.source.tag, Copied: true})
		}
		l.manager.scheduleReviews()
	})
}

func (l *learner) log(event string, attributes ...any) {
	_, byteCount := l.store.Usage(l.source.config.Prefix)
	l.env.Logger().Debug(event, append([]any{"configuration", l.source.config.Ref, "byte_count", byteCount}, attributes...)...)
}

func (l *learner) buildSource() (*ring.Config, statesync.Scope) {
	return l.source.config, buildCopyScope(l.source)
}

func (l *learner) tick() {
	prefix := l.source.config.Prefix
	hasJoined := slices.ContainsFunc(l.manager.memberships, func(m *membership) bool {
		return m.state.Has(lifecycle.CaughtUp) && m.config.Prefix.Covers(prefix) &&
			m.config.Supersedes(l.source.config.Ref)
	})
	if hasJoined || l.env.Now()-l.renewedAt > l.timing.batch {
		l.log("learner stopped", "has_joined", hasJoined)
		l.stop()
		return
	}
	if l.isInvited {
		l.detector.SendHeartbeats(l.source.config)
	}
	if l.copied {
		l.runRepair(&l.repairer, l.source, nil)
	}
}

func (l *learner) stop() {
	l.cancelTick()
	l.cancelCopy.Stop()
	l.repairer.Stop()
	l.manager.learners = slices.DeleteFunc(l.manager.learners, func(other *learner) bool { return other == l })
}

// holdsCopy reports whether the store is nearly current for prefix.
func (g *Manager) holdsCopy(prefix keyspace.Prefix) bool {
	return slices.ContainsFunc(g.memberships, func(m *membership) bool {
		return (m.state.Has(lifecycle.CaughtUp) || m.hasTakenOver) && m.config.Prefix.Covers(prefix)
	}) ||
		slices.ContainsFunc(g.learners, func(l *learner) bool { return l.copied && l.source.config.Prefix.Covers(prefix) })
}
