package group

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/overload"
)

// isAgreeing reports whether the member waits for a decision.
func (m *membership) isAgreeing() bool {
	return len(m.successors) == 0 && (m.dueSince != 0 || m.agreement.IsRunning())
}

// mayVote reports whether the member takes part in the agreement.
func (m *membership) mayVote() bool { return m.isOpen() || m.mayOrderEarly() }

// advanceAgreement runs the agreement on the event in input, if any, and carries out the effects.
func (m *membership) advanceAgreement(input agreement.Input) {
	if m.state.Has(lifecycle.Stopped) || m.proof == nil || len(m.successors) > 0 {
		return
	}
	input.Statements, input.Values = &m.pool, proposalValues{m}
	input.MayVote, input.IsDue = m.mayVote(), m.dueSince != 0 || m.isEarlyOrderDue()
	effects := m.agreement.Step(input)
	if effects.Decision != nil {
		m.applyDecision(*effects.Decision)
	}
	if effects.TimerRound != 0 {
		m.startRoundTimer(effects.TimerRound)
	}
	for _, claim := range effects.Claims {
		if claim.Kind != ring.ClaimPrecommit {
			m.publish(claim)
		}
	}
	if input.MayVote && effects.Decision == nil {
		m.publishPrecommit()
	}
}

func (m *membership) startRoundTimer(round uint64) {
	timeout := overload.ExtendTimeout(m.transport, timing.RoundTimeout*time.Duration(1+min(round, 9))/2+roundSyncCount*m.getSyncDelay(), overload.Fallback)
	if (m.getReports().ListVacant() | m.detector.ListSuspects(m.config)).Has(m.config.FindProposer(round)) {
		timeout = 0
	}
	// A bare quorum needs every member to hold the proposal and its reports, so the pulls become fast again.
	m.busySince = 0
	m.env.After(timeout, func() { m.advanceAgreement(agreement.Input{ExpiredRound: round}) })
}

func (m *membership) applyDecision(decision ring.Step) {
	predecessors := []*ring.Config{m.config}
	if decision.Config.Origin == ring.OriginMerge && m.mergeRelease != nil {
		predecessors = append(predecessors, m.mergeRelease.predecessors[0].config)
	}
	m.log("successor decided", "successor", decision.Config.Ref, "round", decision.Certificate.Round)
	m.manager.applyDescription(&message.Description{
		Succession: ring.Succession{Config: decision.Config, Predecessors: predecessors},
		Proof:      m.proof.Extend(decision),
	})
}
