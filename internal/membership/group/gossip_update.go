package group

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/network/rpc"
)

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
	if update.Countersignature != nil && v.proof != nil && v.needsCountersignature(g.network) {
		g.acceptCountersigned(&ring.Proof{Base: v.config, Signature: *update.Countersignature})
	}
	v.observeLock(update.Lock)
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
			m.scheduleTick(s.timing.Debounce)
		}
	}
}
