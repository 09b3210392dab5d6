package coordinator

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// A loader makes these requests before it signs, so anyone may. One that exceeds a limit is dropped, and its sender
// retransmits it.
const (
	// trialSampleLifetime is the time for which one sample answers all requests.
	trialSampleLifetime = 5 * time.Second
	// groupProbeInterval separates the pings of two groups.
	groupProbeInterval = 250 * time.Millisecond
	// groupProbeTimeout suffices for most members of a group that serves. Each lost group delays a reset that long.
	groupProbeTimeout = time.Second
)

// resetChecks limits the traffic of the checks before a reset.
type resetChecks struct {
	isSampling bool
	// sampledCount peers have answered the latest trial sample, which ended at sampledAt.
	sampledCount        int
	sampledAt, probedAt time.Duration
}

// checkReadyForReset refuses while a new group of prefix could not be sampled, or would get no write lease.
func (s *Supervisor) checkReadyForReset(request *rpc.Request, prefix keyspace.Prefix) {
	checks := &s.resetChecks
	switch isPartial := prefix.Length > 0; {
	case !s.maySampleForReset(isPartial):
		request.Reply(&message.ResetReply{Refusal: errRefilling.Error()})
	case isPartial && s.relearning != nil:
		request.Reply(&message.ResetReply{Refusal: "it is still relearning the resets after a restore"})
	case env.IsRecent(checks.sampledAt, s.env.Now(), trialSampleLifetime):
		request.Reply(s.checkTrialSample(prefix))
	case !checks.isSampling:
		checks.isSampling = true
		s.drawSample(s.network.GroupSize, message.SampleForReset, func(drawn sample) {
			checks.isSampling, checks.sampledCount, checks.sampledAt = false, len(drawn.contacts), s.env.Now()
			request.Reply(s.checkTrialSample(prefix))
		})
	}
}

// checkTrialSample refuses if the latest trial sample is too small for the successor of a group that overlaps prefix.
func (s *Supervisor) checkTrialSample(prefix keyspace.Prefix) *message.ResetReply {
	if s.resetChecks.sampledCount < s.network.GroupSize {
		overlapping, _ := s.groups.findOverlapping(prefix)
		for _, g := range overlapping {
			if err := s.checkFirstSize(g.prefix(), s.resetChecks.sampledCount); err != nil {
				return &message.ResetReply{Refusal: err.Error()}
			}
		}
	}
	return &message.ResetReply{}
}

// probeGroupForReset answers ResetProbeGroup for the first of groups.
func (s *Supervisor) probeGroupForReset(request *rpc.Request, groups table) {
	switch {
	case len(groups) == 0:
		request.Reply(&message.ResetReply{})
	case !env.IsRecent(s.resetChecks.probedAt, s.env.Now(), groupProbeInterval):
		s.resetChecks.probedAt = s.env.Now()
		config := groups[0].config()
		reset.PingMembers(s.Transport, config, groupProbeTimeout, func(answered ring.Slots) {
			request.Reply(&message.ResetReply{Draft: config, Probe: message.ResetProbeResult{Members: answered}})
		})
	}
}
