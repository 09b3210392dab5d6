package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/detector"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/overload"
)

// stallDetection is the state from which a member decides that its group needs a recovery.
type stallDetection struct {
	// isolatedAt is when the member began to suspect more than FaultLimit others, and quorumLostAt
	// when the reports began to show that many vacancies. Both are zero otherwise.
	isolatedAt, quorumLostAt time.Duration
	// partitionedAt is the latest time at which the member had been isolated for a heartbeat.
	partitionedAt time.Duration
}

// trackCondition keeps in *since the time at which a condition began to hold, or zero.
func (s *services) trackCondition(since *time.Duration, holds bool) {
	if !holds {
		*since = 0
	} else if *since == 0 {
		*since = s.env.Now()
	}
}

// detectStall reports whether the group cannot complete its work. Colluders answer probes, so
// an agreement or handoff that takes too long counts as well as missing members.
func (m *membership) detectStall() bool {
	now, vacantCount := m.env.Now(), m.getReports().ListVacant().Count()
	// With half of the slack gone, colluders may be part of every quorum, and reads may be failing.
	isDepleted := 2*vacantCount > m.config.FaultLimit() && m.isBusy()
	m.trackCondition(&m.quorumLostAt, vacantCount > m.config.FaultLimit())
	m.trackCondition(&m.isolatedAt, m.detector.ListSuspects(m.config).Count() > m.config.FaultLimit())
	if m.isolatedAt != 0 && now-m.isolatedAt > m.timing.Heartbeat {
		m.partitionedAt = now
	}
	if slices.ContainsFunc(m.listReplacements(), m.isProgressing) {
		m.progressedAt = now
	}
	hasLasted := func(since, timeout time.Duration) bool {
		return since != 0 && now-since > overload.ExtendTimeout(m.transport, timeout, overload.Fallback)
	}
	// Every step waits for the disks, and so would those of a recovery, during which reads fail.
	isOverdue := func(since, timeout time.Duration) bool {
		return hasLasted(since, timeout+stallSyncCount*m.getSyncDelay())
	}
	switch {
	case m.promised != nil && m.promised.proof == nil:
		// The takeover starts with the proof.
		m.progressedAt = now
		return isOverdue(max(m.orderedAt, m.createdAt), max(m.timing.Stall/4, 4*timing.RoundTimeout))
	case m.promised != nil:
		// Each further plan adds a predecessor, and their number is limited.
		return isOverdue(max(m.orderedAt, m.createdAt, m.progressedAt), time.Duration(len(m.promised.predecessors))*m.timing.Stall)
	case m.awaitsMerge():
		// The lower half gets time to merge, or to request a recovery of both halves, even without a quorum here.
		return isOverdue(max(m.frozenAt, m.createdAt), m.timing.Stall*5/4)
	case hasLasted(m.quorumLostAt, m.timing.Tick) || m.quorumLostAt != 0 && m.hasConfirmedQuorumLoss() && (m.stalled || m.haveCandidatesAnswered()):
		return true
	case len(m.successors) > 0 && isDepleted && m.lacksSources():
		return isOverdue(max(m.frozenAt, m.createdAt, m.progressedAt), max(m.timing.Tick, timing.CallTimeout))
	case len(m.successors) > 0:
		// The timeout runs from the last announcements of progress, not from their expiry.
		return isOverdue(max(m.frozenAt, m.createdAt, m.progressedAt-m.getProgressLifetime()), m.timing.Stall)
	case isDepleted:
		return isOverdue(m.dueSince, max(m.timing.Stall/4, 4*timing.RoundTimeout))
	default:
		return isOverdue(m.dueSince, m.timing.Stall)
	}
}

// hasConfirmedQuorumLoss reports whether more than FaultLimit members are still silent a while after their probes have timed out,
// so that no pause as short as a probe explains it.
func (m *membership) hasConfirmedQuorumLoss() bool {
	minAge := overload.ExtendTimeout(m.transport, m.timing.Overdue/2, overload.Fallback)
	if remaining := m.isolatedAt + minAge - m.env.Now(); m.isolatedAt != 0 && remaining > 0 {
		m.scheduleTick(remaining)
	}
	return m.detector.ListOldSuspects(m.config, minAge).Count() > m.config.FaultLimit()
}

// haveCandidatesAnswered reports whether a recovery would give too few slots to silent candidates to need another epoch.
func (m *membership) haveCandidatesAnswered() bool {
	p := m.newPlanner()
	chosen := p.AssignRecoverySlots(p.BuildMemberProposal(), describePredecessors(m.listRecoveryPredecessors())).Chosen
	return len(chosen)-p.CountAnswered(chosen) < detector.GetBatchSize(m.config)
}

// lacksSources reports whether the member, which holds the range, is not yet ready in its successor.
// That takes a few round trips if a quorum serves as sources.
func (m *membership) lacksSources() bool {
	return m.state.Has(lifecycle.CaughtUp) && slices.ContainsFunc(m.successors, func(v *view) bool {
		return v.config.Origin == ring.OriginChange && v.member != nil && !v.member.state.Has(lifecycle.TookOver)
	})
}
