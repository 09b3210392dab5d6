package group

import (
	"cmp"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/gossip"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/timing"
)

// publish signs claim and pushes it, after everything that the member has stored is durable.
// It does nothing if this process has already published the claim.
func (m *membership) publish(claim ring.Claim) {
	if last := m.published[claim.Kind]; last != nil && *last == claim {
		return
	}
	m.published[claim.Kind] = &claim
	m.save()
	startedAt := m.env.Now()
	m.store.Sync(func() {
		m.recordSyncDelay(m.env.Now() - startedAt)
		if !m.state.Has(lifecycle.Stopped) {
			m.push(ring.SignStatement(m.key, m.hash, m.slot, claim))
			m.manager.advance()
		}
	})
}

// push sends the member's own statement to the peers that wait for it.
func (m *membership) push(statement *ring.Statement) {
	if statement.Kind == ring.ClaimPrevote && m.config.FindProposer(statement.Round) == m.slot {
		m.sendToMembers([]*ring.Config{m.config}, &message.Update{
			Tag: m.tag, Statements: []*ring.Statement{statement}, Proposal: m.agreement.GetProposal(), Lock: m.agreement.GetState().Lock,
		})
	}
	m.delayPulls()
	timeout := timing.FastTick
	if statement.Kind == ring.ClaimReady {
		// The takeovers of a long handoff end far apart.
		timeout = max(timeout, min((m.env.Now()-m.createdAt)/4, m.timing.Tick/2))
	}
	m.channel.Publish(statement, timeout)
}

// ListRecipients implements gossip.Host.
func (m *membership) ListRecipients(kind ring.ClaimKind) []*ring.Config {
	switch successor := cmp.Or(m.promised, m.ordered); {
	case kind == ring.ClaimReady:
		return listConfigs(m.predecessors)
	case kind == ring.ClaimRetire:
		return listConfigs(m.successors)
	case kind == ring.ClaimPromise && successor != nil:
		return listConfigs(successor.predecessors)
	default:
		return nil
	}
}

// ListUnavailable implements gossip.Host. A new member learns its configuration last.
func (m *membership) ListUnavailable(kind ring.ClaimKind) ring.Slots {
	unavailable := m.getReports().ListVacant() | m.detector.ListSuspects(m.config)
	if kind == ring.ClaimReady && m.env.Now()-m.createdAt < m.timing.Probe {
		unavailable |= m.listNewMembers()
	}
	return unavailable
}

// LacksSupport implements gossip.Host.
func (m *membership) LacksSupport(own *ring.Statement) bool {
	switch own.Kind {
	case ring.ClaimRetire, ring.ClaimMergeRelease:
		return !m.isReplaced()
	case ring.ClaimPromise:
		return m.promised.proof == nil
	case ring.ClaimReady:
		return !m.isActive() && m.promised == nil
	case ring.ClaimReport:
		return m.stalled && m.request == nil || len(m.successors) == 0 && m.promised == nil && m.isReportOpen(own.Report)
	case ring.ClaimRound:
		return m.mayVote() && m.isAgreeing() && m.pool.ListSigners(own.Claim).Count() < m.config.Quorum()
	default:
		return m.mayVote() && own.Round == m.agreement.GetState().Round
	}
}

// SuspectsPartition implements gossip.Host. It includes the time in which the members withdraw their reports.
func (m *membership) SuspectsPartition() bool {
	return m.ordered == nil && env.IsRecent(m.partitionSeenAt, m.env.Now(), m.timing.Heartbeat)
}

// PullFrom implements gossip.Host. A member that is late in an agreement also asks for the later votes.
func (m *membership) PullFrom(slot int, kind ring.ClaimKind) {
	kinds := []ring.ClaimKind{kind}
	for later := kind + 1; kind != ring.ClaimReport && later <= ring.ClaimPrecommit; later++ {
		kinds = append(kinds, later)
	}
	m.manager.pullFrom(m.config.Contact(slot), m.view, kinds)
}

// sendToMembers sends m once to every other peer that is a member of one of configs.
func (s *services) sendToMembers(configs []*ring.Config, m message.Message) {
	for config, slot := range gossip.ListMembers(configs, s.key.ID()) {
		s.transport.Send(config.Contact(slot), m)
	}
}
