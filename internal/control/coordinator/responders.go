package coordinator

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
)

// maxResponses is the size of the sample in a large ring.
const maxResponses = 512

// probeResponse shows that a member was running. Members are an unbiased sample of the peers,
// whichever of them have found the supervisor.
type probeResponse struct {
	member identity.ID
	at     time.Duration
}

// noteResponse ignores a member that does not try to register here.
func (r *refill) noteResponse(member identity.ID, reply *message.VoteProbeReply, now time.Duration) {
	if r.isActive && !reply.IsResigning && !reply.UsesOtherSupervisors {
		r.responses = append(r.responses[max(0, len(r.responses)+1-maxResponses):], probeResponse{member, now})
	}
}

// lacksRunningPeers reports whether more than a third of the members that have answered a health probe
// in the last lease are not registered. Unlike the size of the registry, that tells peers that have not found a
// moved supervisor from peers that are gone. Colluders are too few to cause it. If isOverdue, the
// limit is two thirds, because some members may be unable to register.
func (s *Supervisor) lacksRunningPeers(isOverdue bool) bool {
	r := &s.refill
	r.responses = slices.DeleteFunc(r.responses, func(response probeResponse) bool { return s.env.Now()-response.at > s.network.Timing.Lease })
	unregisteredCount := 0
	for _, response := range r.responses {
		if !s.registry.HasRegistered(response.member) {
			unregisteredCount++
		}
	}
	if isOverdue {
		return 3*unregisteredCount > 2*len(r.responses)
	}
	return 3*unregisteredCount > len(r.responses)
}

// reachesMostGroups reports whether most members have answered the latest probe in most of the probed groups. Colluders
// are too few for that, so the responses then show whether the registry is complete.
func (s *Supervisor) reachesMostGroups() bool {
	probedCount, reachedCount := 0, 0
	for _, g := range s.groups {
		if !s.isProbed(g) {
			continue
		}
		probedCount++
		if probe := g.health.lastProbe; probe != nil && 2*probe.answerCount > probe.queriedCount {
			reachedCount++
		}
	}
	return 2*reachedCount > probedCount
}
