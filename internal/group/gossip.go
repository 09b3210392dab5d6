package group

import (
	"cmp"
	"slices"

	"pollen.example/pollen/internal/agreement"
	"pollen.example/pollen/internal/gossip"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// notifierCount is the expected number of members that tell one peer about a configuration.
const notifierCount = 8

// publish signs claim and pushes it, after everything that the member has stored is durable.
// It does nothing if this process has already published the claim.
func (m *membership) publish(claim ring.Claim) {
	if last := m.published[claim.Kind]; last != nil && *last == claim || !m.maySign(claim.Kind) {
		return
	}
	m.published[claim.Kind] = &claim
	m.save()
	m.store.Sync(func() {
		if !m.dropped {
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
	m.channel.Publish(statement, fastTick)
}

// ListRecipients implements gossip.Host.
func (m *membership) ListRecipients(kind ring.ClaimKind) []*ring.Config {
	switch recovery := cmp.Or(m.promised, m.ordered); {
	case kind == ring.ClaimReady:
		return listConfigs(m.predecessors)
	case kind == ring.ClaimRetire:
		return listConfigs(m.successors)
	case kind == ring.ClaimPromise && recovery != nil:
		return listConfigs(recovery.predecessors)
	default:
		return nil
	}
}

// ListUnavailable implements gossip.Host. A new member learns its configuration last.
func (m *membership) ListUnavailable(kind ring.ClaimKind) ring.Slots {
	unavailable := m.listVacantSlots() | m.detector.ListSuspects(m.config)
	if kind == ring.ClaimReady && m.env.Now()-m.createdAt < m.timing.probe {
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
		hasOpenAccusation := own.Report.Suspects&^m.listVacantSlots() != 0 || !isSubset(own.Report.FailedCandidates, m.listFailedCandidates(m.findList()))
		return m.stalled && m.request == nil || len(m.successors) == 0 && m.promised == nil && hasOpenAccusation
	case ring.ClaimRound:
		return m.isOpen() && m.isAgreeing() && m.pool.ListSigners(own.Claim).Count() < m.config.Quorum()
	default:
		return m.isOpen() && own.Round == m.agreement.GetState().Round
	}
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

func (g *Manager) handleUpdate(request *rpc.Request, update *message.Update) {
	m := g.findMembership(update.Tag)
	if m != nil && m.fetchPromisedOrder(update) {
		return
	}
	isFirstProposal := m != nil && update.Proposal != nil && !m.pool.ListPresent(ring.ClaimPrevote).Has(m.config.FindProposer(1))
	g.applyUpdate(buildSenderContact(request), update)
	// A member that expects no proposal has missed the reports that precede it.
	if isFirstProposal && m.pool.ListPresent(ring.ClaimPrevote).Has(m.config.FindProposer(1)) && m.pendingSince == 0 {
		m.manager.pull(m.view, ring.ClaimReport)
	}
}

func (g *Manager) applyUpdate(from ring.Contact, update *message.Update) {
	v := g.views[update.Tag]
	for _, tag := range update.Related {
		// A promise repeats the tag of its unproven recovery; only a proof would be new.
		if related := g.views[tag]; g.isFullyKnown(tag) {
			g.applyProven(related)
		} else if related == nil || related.order == nil || len(update.Statements) == 0 {
			g.requestDescription(tag, from)
		}
	}
	if v == nil || v.member == nil && !v.isComplete() && v.proof != nil {
		if len(update.Statements)+len(update.Certificates) > 0 {
			g.requestDescription(update.Tag, from)
		}
	}
	if v == nil {
		return
	}
	g.acceptStatements(v, update)
	v.acceptActivation(update.Activation)
	if update.Countersignature != nil && v.proof != nil && len(v.proof.Steps) > 0 {
		g.acceptCountersigned(&ring.Proof{Base: v.config, Signature: *update.Countersignature})
	}
	if m := v.member; m != nil {
		m.advanceAgreement(agreement.Input{Lock: update.Lock, Proposal: update.Proposal})
	}
	g.advance()
}

// acceptStatements adds the statements and certificates in update to v.
func (s *services) acceptStatements(v *view, update *message.Update) {
	accepted := v.pool.Accept(v.config, v.hash, update)
	if m := v.member; m != nil {
		m.channel.Forward(accepted)
		if slices.ContainsFunc(accepted.Statements, func(s *ring.Statement) bool { return s.Kind == ring.ClaimReport }) {
			m.scheduleTick(s.timing.debounce)
		}
	}
}

// notify tells the members in slots of config about the configuration v. All members of a group
// call it, so each picks a random share of the recipients.
func (s *services) notify(config *ring.Config, slots ring.Slots, v *view) {
	slots &= s.listOtherSlots(config)
	for range min(1+slots.Count()*notifierCount/config.Size(), slots.Count()) {
		slot := s.pickSlot(slots)
		slots = slots.Without(slot)
		s.transport.Send(config.Contact(slot), &message.Update{Tag: v.tag, Related: []message.Tag{v.tag}})
	}
}

// notifyOne is notify for one random element of slots.
func (s *services) notifyOne(config *ring.Config, slots ring.Slots, v *view) {
	if slots &^= s.detector.ListSuspects(config); slots != 0 {
		s.notify(config, ring.Slots(0).With(s.pickSlot(slots)), v)
	}
}

// notifyLateMembers tells the members that may have missed the handoff about their slots. Only a
// collector knows who is ready beyond the certificate, so the others tell one new member.
func (m *membership) notifyLateMembers() {
	age := m.env.Now() - m.createdAt
	if len(m.predecessors) == 0 || age < m.timing.tick || age > m.timing.batch || !m.tryStartInterval(&m.notifiedAt, age/2) {
		return
	}
	if ready := m.pool.ListPresent(ring.ClaimReady); ready.Count() > m.config.Quorum()+m.config.FaultLimit()/4 {
		m.notify(m.config, m.config.AllSlots()&^ready, m.view)
	} else {
		m.notifyOne(m.config, m.listNewMembers()&^ready&^m.listHeardSince(m.config, m.createdAt), m.view)
	}
}
