package group

import (
	"iter"
	"slices"

	"pollen.example/pollen/internal/agreement"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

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
			m.Manager.advance()
		}
	})
}

// push sends the member's own statement to the peers that wait for it.
func (m *membership) push(statement *ring.Statement) {
	m.pool.Add(statement)
	update := &message.Update{Tag: m.tag, Statements: []*ring.Statement{statement}}
	isProposal := statement.Kind == ring.ClaimPrevote && m.config.FindProposer(statement.Round) == m.slot
	if isProposal {
		update.Proposal, update.Lock = m.agreement.GetProposal(), m.agreement.GetState().Lock
	} else if statement.Kind == ring.ClaimPromise {
		update.Related = []message.Tag{m.promised.tag}
	}
	if isProposal || !isCollected(m.config, statement) {
		m.sendToMembers(m.listRecipients(statement.Kind), update)
	} else {
		m.sendToCollectors(update)
	}
	m.collect(statement)
}

// listRecipients returns the configurations whose members wait for the statements of kind.
func (m *membership) listRecipients(kind ring.ClaimKind) []*ring.Config {
	switch kind {
	case ring.ClaimReady:
		return append([]*ring.Config{m.config}, listConfigs(m.predecessors)...)
	case ring.ClaimRetire:
		return listConfigs(m.successors)
	case ring.ClaimPromise:
		return listConfigs(m.promised.predecessors)
	default:
		return []*ring.Config{m.config}
	}
}

// sendToMembers sends m once to every other peer that is a member of one of configs.
func (g *Manager) sendToMembers(configs []*ring.Config, m message.Message) {
	for config, slot := range g.listOtherMembers(configs) {
		g.transport.Send(config.Contact(slot), m)
	}
}

// listOtherMembers iterates over the first slot that each other peer holds in configs.
func (g *Manager) listOtherMembers(configs []*ring.Config) iter.Seq2[*ring.Config, int] {
	return func(yield func(*ring.Config, int) bool) {
		isListed := map[identity.ID]bool{g.key.ID(): true}
		for _, config := range configs {
			for slot, member := range config.Members {
				if !isListed[member.ID] && !yield(config, slot) {
					return
				}
				isListed[member.ID] = true
			}
		}
	}
}

func (g *Manager) handleUpdate(request *rpc.Request, update *message.Update) {
	m := g.findMembership(update.Tag)
	if m != nil && m.fetchPromisedOrder(update) {
		return
	}
	lackedProposal := m != nil && !m.hasFirstProposal()
	g.applyUpdate(buildSenderContact(request), update)
	// A proposal needs no collector. A member that cannot vote for it has missed what precedes it.
	if lackedProposal && m.hasFirstProposal() && m.agreement.GetState().Prevote.Round == 0 && m.isOpen() && hasCollectors(m.config) {
		m.pollCollectors(ring.ClaimReport)
	}
}

func (m *membership) hasFirstProposal() bool {
	return m.pool.ListPresent(ring.ClaimPrevote).Has(m.config.FindProposer(1))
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
		if len(update.Statements) > 0 {
			g.requestDescription(update.Tag, from)
		}
	}
	if v == nil {
		return
	}
	g.applyStatements(v, update.Statements)
	v.acceptActivation(update.Activation)
	if update.Countersignature != nil && v.proof != nil && len(v.proof.Steps) > 0 {
		g.acceptCountersigned(&ring.Proof{Base: v.config, Signature: *update.Countersignature})
	}
	if m := v.member; m != nil {
		m.advanceAgreement(agreement.Input{Lock: update.Lock, Proposal: update.Proposal})
	}
	g.advance()
}

func (g *Manager) applyStatements(v *view, statements []*ring.Statement) {
	statements = slices.DeleteFunc(slices.Clone(statements), func(statement *ring.Statement) bool {
		// ClaimReady is not bound to the signer's configuration, so one for another subject is a replay.
		return !v.pool.IsNewer(statement) || statement.Kind == ring.ClaimReady && statement.Claim != v.buildReadyClaim()
	})
	if !ring.AreValid(statements, v.config, v.hash) {
		return
	}
	for _, statement := range statements {
		v.pool.Add(statement)
		if m := v.member; m != nil {
			m.collect(statement)
			if statement.Kind == ring.ClaimReport {
				m.scheduleTick(g.timing.debounce)
			}
		}
	}
}

// notify tells the members in slots of config about the configuration v.
func (g *Manager) notify(config *ring.Config, slots ring.Slots, v *view) {
	for slot := range slots.All() {
		if config.Members[slot].ID != g.key.ID() {
			g.transport.Send(config.Contact(slot), &message.Update{Tag: v.tag, Related: []message.Tag{v.tag}})
		}
	}
}

// notifyOne is notify for one random element of slots.
func (g *Manager) notifyOne(config *ring.Config, slots ring.Slots, v *view) {
	if slots &^= g.detector.ListSuspects(config); slots != 0 {
		g.notify(config, ring.Slots(0).With(g.pickSlot(slots)), v)
	}
}
