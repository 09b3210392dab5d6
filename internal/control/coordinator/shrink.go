package coordinator

import (
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// A smaller group tolerates fewer colluders, which is worse than a member that leaves again soon. So a group that is
// about to shrink is offered all registered peers, even those on probation.

// drawListSample passes the sample for a list of g to onDone. If that list would let g shrink, it includes the peers on probation.
func (s *Supervisor) drawListSample(g *group, onDone func(sample)) {
	count := admission.CountListSamples(s.network.GroupSize)
	s.drawForGroup(g, count, message.SampleForList, func(drawn sample) {
		mayShrink := max(drawn.countRegularPeers(), s.network.GetMinSuccessorSize(g.config())) < g.config().Size()
		if mayShrink && len(drawn.contacts) > 0 && s.registry.EndProbationOfRunningPeers(s.env.Now()) {
			s.drawForGroup(g, count, message.SampleForList, onDone)
		} else {
			onDone(drawn)
		}
	})
}

// postponesShrink reports whether request removes slots that registered peers may fill. The supervisor and the survivors get
// a limited time for a new list and a new plan.
func (s *Supervisor) postponesShrink(g *group, request *ring.RecoveryRequest) bool {
	planned := request.Config
	if planned.Size() >= g.config().Size() || g.sample == nil || s.env.Now()-g.firstRequestAt >= s.getOrderTimeout() {
		return false
	}
	s.registry.EndProbationOfRunningPeers(s.env.Now())
	_, missingCount := s.countCandidates(g, s.countPeers().PeerCounts)
	return missingCount > 0 || g.list.GetNumber() > planned.ListNumber && int(g.list.Size) > planned.Size()
}
