package coordinator

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

// relearning is the state of a supervisor that lacks part of its history, until every peer has named its
// configurations.
type relearning struct {
	// reachedAt is zero until a group has reached the supervisor since its start or its latest pause.
	reachedAt time.Duration
	pauses    env.PauseDetector
}

// grantWriteLease refuses while the store may lack a reset. The registrations during the relearning bring it if any running
// peer knows it, because each message carries its sender's number of resets. A store without a ring may have been left for
// a copy that has one. No loader waits for a supervisor that was removed.
func (s *Supervisor) grantWriteLease() message.WriteLeaseReply {
	hasAllResets := s.relearning == nil && s.confirmation == nil && !s.genesis.isAllowed || s.hasResetWholeRing
	return message.WriteLeaseReply{IsGranted: hasAllResets && s.getIndex() >= 0, LastReset: s.network.Resets.GetLastNumber()}
}

func (s *Supervisor) handleWriteLeaseRequest(request *rpc.Request, _ *message.WriteLeaseRequest) {
	request.Reply(new(s.grantWriteLease()))
}

// checkRelearning ends the relearning after half a lease in which the supervisor has run and was reachable. A few
// peers do not show the latter: they may run beside it, behind the same firewall.
func (s *Supervisor) checkRelearning() {
	r, now := s.relearning, s.env.Now()
	if r == nil {
		return
	}
	if r.pauses.MeasureGap(s.env) > max(s.network.Timing.Heartbeat, 2*callTimeout) {
		r.reachedAt = 0
	}
	r.pauses.Mark(s.env)
	switch {
	case r.reachedAt == 0 && s.isReachedByInformedProcess():
		r.reachedAt = now
	case r.reachedAt != 0 && now-r.reachedAt >= s.network.Timing.Lease/2:
		s.endRelearning()
	}
}

func (s *Supervisor) endRelearning() {
	s.relearning, s.ringLearnedAt = nil, s.env.Now()
	s.store.SetState(relearningStateName, nil)
}

// isReachedByInformedProcess reports whether a group has registered, or a supervisor answers that knows the resets.
func (s *Supervisor) isReachedByInformedProcess() bool {
	return s.reachesInformedSupervisor() || s.registry.EntryCount() > 0 && slices.ContainsFunc(s.groups, s.hasRegisteredMembers)
}

func (s *Supervisor) reachesInformedSupervisor() bool {
	return len(s.listRemotes(func(r *remoteSupervisor) bool { return r.isUp() && r.status.GrantsLeases })) > 0
}

// hasRegisteredMembers reports whether more than FaultLimit members of g are registered, or the share of those that
// one supervisor can expect.
func (s *Supervisor) hasRegisteredMembers(g *group) bool {
	config, registeredCount := g.config(), 0
	for _, member := range config.Members {
		if s.registry.HasRegistered(member.ID) {
			registeredCount++
		}
	}
	return registeredCount*s.network.CountSupervisors() > config.FaultLimit()*s.network.GetShardSize()
}
