package coordinator

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
)

// stalledPollHeartbeats separates the polls of a group in an outage, and the first from its start.
const stalledPollHeartbeats = 3

// stalledHandoff is what the latest poll of a group has shown of its predecessor, which no health probe asks.
type stalledHandoff struct {
	polledAt time.Duration
	// successor is the polled configuration, and nextStep the advice for it. Both are zero unless a predecessor requests a recovery.
	successor ring.Ref
	nextStep  string
}

// pollStalledHandoff looks for the request of a predecessor if the probe p has found members, of which none acknowledges writes.
func (s *Supervisor) pollStalledHandoff(g *group, p *healthProbe) {
	interval := stalledPollHeartbeats * s.network.Timing.Heartbeat
	isDue := p.answerCount > 0 && p.writerCount == 0 && g.health.isInOutage() && s.env.Now()-g.health.outageStartedAt >= interval
	if !isDue || !env.TryStartInterval(s.env, &g.stalledHandoff.polledAt, interval) {
		return
	}
	s.pollMembers(p.config, func(request *ring.RecoveryRequest) {
		g.stalledHandoff = stalledHandoff{polledAt: g.stalledHandoff.polledAt}
		stalled := *getStalledConfig(p.config, request)
		if stalled.Ref == p.config.Ref {
			return
		}
		// The command takes the prefix of the successor, and the counts of the predecessor.
		stalled.Prefix = p.config.Prefix
		signers := &healthProbe{config: &stalled, answerCount: request.Reports.Signers.Count()}
		g.stalledHandoff.successor = p.config.Ref
		g.stalledHandoff.nextStep = cmp.Or(s.suggestOrdererStep(g, signers, request.Orderers()), suggestRepair(signers))
	})
}

// addStalledHandoffAdvice replaces the advice of an outage that the latest probe of g has found.
func (s *Supervisor) addStalledHandoffAdvice(g *group, diagnosis Diagnosis) Diagnosis {
	hasRejectedProof := env.IsRecent(g.health.proofRejectedAt, s.env.Now(), s.network.Timing.Lease)
	isOfThisOutage := g.stalledHandoff.successor == g.ref && g.stalledHandoff.polledAt > g.health.outageStartedAt
	if diagnosis == g.health.diagnosis && diagnosis.isOutage() && isOfThisOutage && !hasRejectedProof {
		diagnosis.NextStep = g.stalledHandoff.nextStep
	}
	return diagnosis
}
