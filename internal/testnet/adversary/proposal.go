package adversary

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/planner"
)

func init() {
	registerTactic(tactic{strategy: "equivocate", name: "conflicting_proposal", precondition: "proposal", isBroadcast: true, onSend: proposeConflictingValues})
	registerTactic(tactic{strategy: "false_accusation", name: "unjustified_proposal", precondition: "proposal", isBroadcast: true, onSend: proposeEviction})
	registerTactic(tactic{strategy: "targeted_rejoin", name: "biased_proposal", precondition: "proposal", isBroadcast: true, onSend: proposeBiasedValue})
}

// isProposal reports whether m is the prevote of a proposer.
func isProposal(m message.Message) bool {
	update, isUpdate := m.(*message.Update)
	return isUpdate && (update.Proposal != nil || update.Lock != nil)
}

// proposer is the colluder's turn to propose in one round.
type proposer struct {
	*Colluder
	membership *membership
	round      uint64
	list       *ring.CandidateList
	// honest is the node's member change, or the change that only adopts the list.
	honest message.Proposal
}

// matchProposal returns the turn to which m belongs, or nil if m is not a proposal.
func (c *Colluder) matchProposal(m message.Message) *proposer {
	s, vote := c.matchStatement(m, ring.ClaimPrevote)
	if s == nil || !isProposal(m) {
		return nil
	}
	p := &proposer{Colluder: c, membership: s, round: vote.Round, list: c.loadList(s)}
	if proposal := m.(*message.Update).Proposal; proposal != nil && proposal.Transition == message.TransitionMembers {
		p.honest = *proposal
	}
	if p.list != nil {
		p.honest.ListNumber = p.list.Number
	}
	return p
}

func (p *proposer) derive(proposal message.Proposal) *ring.Config {
	return planner.DeriveMembers(p.membership.config, p.list, &proposal, 1)
}

// send proposes a value regardless of any lock. evidence precedes the vote.
func (p *proposer) send(to ring.Contact, proposal message.Proposal, evidence ...*ring.Statement) bool {
	vote := p.sign(p.membership, ring.Claim{Kind: ring.ClaimPrevote, Round: p.round, Subject: p.derive(proposal).Hash()})
	update := p.membership.buildUpdate(append(evidence, vote)...)
	update.Proposal = &proposal
	p.transport.Send(to, update)
	return true
}

// proposeConflictingValues sends half of the members the honest value, and the other half a
// second valid one, in which the colluder has given up its address.
func proposeConflictingValues(c *Colluder, to ring.Contact, m message.Message) bool {
	p := c.matchProposal(m)
	if p == nil {
		return false
	}
	if c.chooseShared(2, to.ID[:], p.membership.hash[:], []byte{byte(p.round)}) == 0 {
		return p.send(to, p.honest)
	}
	alternative := message.Proposal{ListNumber: p.honest.ListNumber, Moves: []ring.Move{{Slot: uint8(p.membership.slot)}}}
	return p.send(to, alternative, c.signReport(p.membership, &ring.Report{ListNumber: p.honest.ListNumber}))
}

// proposeBiasedValue leaves out each justified eviction and skip that does not give the
// colluders another slot.
func proposeBiasedValue(c *Colluder, to ring.Contact, m message.Message) bool {
	p := c.matchProposal(m)
	if p == nil {
		return false
	}
	best := p.honest
	keepUnlessWorse := func(candidate message.Proposal) {
		if c.listColluders(p.derive(candidate)).Count() >= c.listColluders(p.derive(best)).Count() {
			best = candidate
		}
	}
	for slot := range p.honest.Vacant.All() {
		candidate := best
		candidate.Vacant = best.Vacant.Without(slot)
		keepUnlessWorse(candidate)
	}
	for _, skipped := range p.honest.Skipped {
		candidate := best
		candidate.Skipped = slices.DeleteFunc(slices.Clone(best.Skipped), func(index uint16) bool { return index == skipped })
		keepUnlessWorse(candidate)
	}
	return p.send(to, best)
}

// proposeEviction proposes to evict every honest member, on the colluders' reports alone.
func proposeEviction(c *Colluder, to ring.Contact, m message.Message) bool {
	p := c.matchProposal(m)
	if p == nil {
		return false
	}
	proposal := p.honest
	proposal.Vacant = p.membership.config.AllSlots() &^ c.listColluders(p.membership.config)
	return p.send(to, proposal)
}
