package coordinator

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// A smaller group tolerates fewer colluders, which is worse than a member that leaves again soon. So a group that is
// about to shrink is offered all registered peers, even those on probation.

// probationPollCount is the number of poll intervals in which the other supervisors end the probation too.
const probationPollCount = 3

// drawListSample passes the sample for a list of g to onDone. If that list would let g shrink, it includes the peers on probation.
func (s *Supervisor) drawListSample(g *group, onDone func(sample)) {
	count := admission.CountListSamples(s.network.GroupSize)
	s.drawForGroup(g, count, message.SampleForList, func(drawn sample) {
		mayShrink := max(drawn.countRegularPeers(), s.network.GetMinSuccessorSize(g.config())) < g.config().Size()
		// A recovery request may have ended the probation during the draw.
		if !mayShrink || len(drawn.contacts) == 0 || !s.endProbation() && !s.awaitsLargerList() {
			onDone(drawn)
			return
		}
		var delay time.Duration
		if s.network.IsSharded() {
			delay = probationPollCount * s.network.Timing.Heartbeat / pollsPerHeartbeat
		}
		s.env.After(delay, func() { s.drawForGroup(g, count, message.SampleForList, onDone) })
	})
}

// endProbation ends the probation of the running peers, and reports whether there were any. The other supervisors
// follow at their next poll.
func (s *Supervisor) endProbation() bool {
	counts := s.countPeers()
	if !s.registry.EndProbationOfRunningPeers(s.env.Now()) && counts.PeerCount == counts.EligibleCount {
		return false
	}
	s.probationEndedAt = s.env.Now()
	return true
}

// hasEndedProbation reports whether the local supervisor has recently ended the probation of peers.
func (s *Supervisor) hasEndedProbation() bool {
	return env.IsRecent(s.probationEndedAt, s.env.Now(), s.getOrderTimeout())
}

// awaitsLargerList reports whether any supervisor has recently ended the probation, so that a list with those peers may be pending.
func (s *Supervisor) awaitsLargerList() bool {
	return s.hasEndedProbation() || len(s.listRemotes(func(r *remoteSupervisor) bool { return r.isUp() && r.status.HasEndedProbation })) > 0
}

// postponesShrink reports whether request removes slots that registered peers may fill. The supervisor and the survivors get
// a limited time for a new list and a new plan.
func (s *Supervisor) postponesShrink(g *group, request *ring.RecoveryRequest) bool {
	planned := request.Config
	if planned.Size() >= g.config().Size() || s.env.Now()-g.firstRequestAt >= s.getOrderTimeout() {
		return false
	}
	s.endProbation()
	if g.list == nil || !s.maySignList(g) {
		// The list of the group is unknown, or may be outdated.
		g.isShrinkPostponed = s.awaitsLargerList()
		return g.isShrinkPostponed
	}
	_, missingCount := s.countCandidates(g, s.countPeers().PeerCounts)
	return missingCount > 0 || g.list.Number > planned.ListNumber && int(g.list.Size) > planned.Size()
}
