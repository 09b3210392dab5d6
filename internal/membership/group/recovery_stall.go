package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/detector"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/recovery"
	"pollen.example/pollen/internal/network/overload"
)

// detectStall reports whether the group needs a recovery.
func (m *membership) detectStall() bool {
	reports := m.getReports()
	vacantCount := reports.ListVacant().Count()
	if m.hasPartitionHealed() {
		// The other members are withdrawing their reports.
		vacantCount = 0
	}
	m.stallDetector.Observe(m.env.Now(), reports.Suspects.Count(), vacantCount)
	wait := recovery.Wait{
		HandoffStartedAt: max(m.frozenAt, m.orderedAt, m.createdAt),
		LacksSources:     m.lacksSources(), SyncDelay: m.getSyncDelay(),
		IsQuorumLossConfirmed: func() bool { return m.hasConfirmedQuorumLoss() && (m.stalled || m.haveCandidatesAnswered()) },
		ExtendTimeout: func(timeout time.Duration) time.Duration {
			return overload.ExtendTimeout(m.transport, timeout, overload.Fallback)
		},
	}
	for _, successor := range m.listReplacements() {
		if successor.certifyReady() == nil {
			wait.Unready = append(wait.Unready, successor.config)
		}
	}
	switch {
	case m.promised != nil && m.promised.proof == nil:
		wait.Phase, wait.StartedAt = recovery.PhasePromises, max(m.orderedAt, m.createdAt)
	case m.promised != nil:
		wait.Phase, wait.StartedAt = recovery.PhaseTakeover, max(m.orderedAt, m.createdAt)
		wait.PredecessorCount = len(m.promised.predecessors)
	case m.awaitsMerge():
		wait.Phase, wait.StartedAt = recovery.PhaseMerge, max(m.frozenAt, m.createdAt)
	case len(m.successors) > 0:
		wait.Phase, wait.StartedAt = recovery.PhaseHandoff, max(m.frozenAt, m.createdAt)
	default:
		wait.Phase, wait.StartedAt = recovery.PhaseAgreement, m.dueSince
	}
	return m.stallDetector.IsStalled(m.env.Now(), wait)
}

// hasConfirmedQuorumLoss reports whether more than FaultLimit members are still silent a while after their probes have timed out,
// so that no pause as short as a probe explains it.
func (m *membership) hasConfirmedQuorumLoss() bool {
	minAge := overload.ExtendTimeout(m.transport, m.timing.Overdue/2, overload.Fallback)
	if remaining := minAge - m.stallDetector.GetIsolationAge(m.env.Now()); m.stallDetector.IsIsolated() && remaining > 0 {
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

// lacksSources is recovery.Wait.LacksSources.
func (m *membership) lacksSources() bool {
	return m.state.Has(lifecycle.CaughtUp) && slices.ContainsFunc(m.successors, func(v *view) bool {
		return v.config.Origin == ring.OriginChange && v.member != nil && !v.member.state.Has(lifecycle.TookOver)
	})
}
