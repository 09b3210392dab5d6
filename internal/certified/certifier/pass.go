package certifier

import (
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

// repairRate limits the repairs that one member can request.
var repairRate = ratelimit.ByteRate{PerSecond: 3000, Burst: 24_000}

// maxSilence covers several rounds.
const maxSilence = 5 * time.Second

// proposalOverhead is the cost of a repair besides its encoding, in bytes.
const proposalOverhead = 500

// pass collects the signatures of one state. It continues beside the later passes of its round. It also
// outlasts the certificate, so that slow members can sign when a later round needs them.
type pass struct {
	round     *round
	startedAt time.Duration
	state     store.Index
	proposal  *message.StateProposal
	shares    *shareSet
	// These are slots of the configuration. The unready members are those that refused without a reason.
	pending, refused, unready, repaired ring.Slots
	// missing holds the entries that each refusal has named.
	missing [][]statesync.Entry
}

// startPass asks all members to sign claim with the root of state.
func (r *round) startPass(state store.Index, claim certificate.Claim) {
	c, g := r.certifier, r.group
	claim.Root = state.Digest(r.config.Prefix)
	proposal := &message.StateProposal{Claim: claim, Delta: buildDelta(&claim, g.baseState, state, nil)}
	if proposal.Delta != nil {
		proposal.Holders = g.holders
	}
	if g.current != nil {
		proposal.CertifiedTag = getStateTag(g.current.Root)
	}
	g.baseState, g.holders = state, 0
	c.addState(g, c.Key.ID(), state)
	statement, table := certificate.NewStatement(claim, r.config), g.keys.chooseTable(r.config)
	r.latest = &pass{round: r, startedAt: c.Env.Now(), state: state, proposal: proposal, shares: &shareSet{
		table: table, message: statement.BuildSignedMessage(c.Network.ID),
		threshold: statement.ComputeThreshold(c.Network, table.GetHeader()), excluded: c.excludedSigners,
	}}
	r.passCount++
	r.latest.askMembers(r.config.AllSlots())
}

// isSilent reports whether the holder of slot has probably failed. It gets only one proposal in each round.
func (p *pass) isSilent(slot int) bool {
	c, id := p.round.certifier, p.round.config.Members[slot].ID
	link := c.Transport.GetLink(id)
	return id != c.Key.ID() && (link.FailureCount > 1 || p.round.expected != 0 && !env.IsRecent(link.LastReceived, c.Env.Now(), maxSilence))
}

func (p *pass) askMembers(slots ring.Slots) {
	p.refused, p.unready = p.refused&^slots, p.unready&^slots
	for slot := range slots.All() {
		if p.round.passCount == 1 || !p.isSilent(slot) {
			p.askMember(slot, p.proposal)
		}
	}
}

func (p *pass) askMember(slot int, proposal *message.StateProposal) {
	r, sentAt := p.round, p.round.certifier.Env.Now()
	p.pending = p.pending.With(slot)
	options := rpc.CallOptions{Timeout: r.config.CertificateLifetime(), Once: p.isSilent(slot)}
	r.cancelCalls = append(r.cancelCalls, rpc.Call(r.certifier.Transport, r.config.Contact(slot), proposal, options, func(vote *message.StateVote, err error) {
		p.pending = p.pending.Without(slot)
		if err == nil {
			r.responders = r.responders.With(slot)
		}
		switch {
		case err != nil:
		case vote.LacksState && len(vote.Held) > 0:
			// The passes in between lack their bases too, so one repair replaces them all.
			if sentAt >= r.repairedAt[slot] {
				r.repairedAt[slot] = r.certifier.Env.Now()
				r.latest.repairState(slot, proposal.Delta, vote)
			}
		case vote.LacksState:
			p.repairState(slot, proposal.Delta, vote)
		default:
			p.addVote(slot, vote)
		}
		r.reviewPass(p)
	}))
}

// repairState repeats the proposal for the holder of slot, which could not apply failed, with a delta of its own.
func (p *pass) repairState(slot int, failed *message.StateDelta, vote *message.StateVote) {
	r := p.round
	bucket, now := &r.group.repairBuckets[slot], r.certifier.Env.Now()
	if failed == nil || len(vote.Unknown)+len(vote.Held) == 0 || bucket.GetBacklog(now) > repairRate.ComputeCost(repairRate.Burst) {
		return
	}
	baseTags := vote.Held
	if len(baseTags) == 0 {
		baseTags = []message.ShortTag{failed.Base}
	}
	repair := *p.proposal
	repair.Delta, repair.Holders = nil, repair.Holders|r.group.holders
	if base, found := r.group.states.findTagged(baseTags...); found {
		repair.Delta = buildDelta(&repair.Claim, base, p.state, vote.Unknown)
	}
	bucket.Charge(now, repairRate.ComputeCost(len(wire.Encode(&repair))+proposalOverhead))
	p.repaired = p.repaired.With(slot)
	p.askMember(slot, &repair)
}

func (p *pass) addVote(slot int, vote *message.StateVote) {
	r := p.round
	p.shares.addShare(r.config.Members[slot].ID, vote.Share)
	if vote.Share == nil {
		p.refused = p.refused.With(slot)
		if len(vote.Missing) > 0 {
			p.missing = append(p.missing, vote.Missing)
		}
		r.certifier.adoptRecords(r.group, r.config, slot, vote.Missing)
	} else {
		r.group.signers = r.group.signers.With(slot)
	}
	if vote.Share == nil && len(vote.Missing) == 0 {
		p.unready = p.unready.With(slot)
	} else {
		r.group.holders = r.group.holders.With(slot)
	}
}

// isBlocked reports whether refusals will probably keep p below its threshold.
func (p *pass) isBlocked() bool {
	r, faultLimit := p.round, p.round.config.FaultLimit()
	repairCount, refusalCount := (p.pending & p.repaired).Count(), p.refused.Count()
	switch {
	case repairCount > faultLimit || 2*p.pending.Count() > r.config.Size() && refusalCount <= faultLimit*3/4:
		// Another pass would only queue behind the unanswered proposals.
		return false
	case p.refused&r.expected != 0 && (r.expected&^p.refused).Count() < r.config.Quorum()+faultLimit/4:
		return true
	}
	// Refusals of colluders alone must not cost a second pass.
	return refusalCount > faultLimit/2 || refusalCount > 0 && repairCount <= faultLimit/3 && r.certifier.Env.Now()-r.startedAt > takeoverTimeout+passInterval
}

// isImprovedBy reports whether a pass with state should follow p. At first, state must satisfy most refusals:
// the records of the others may be about to arrive.
func (p *pass) isImprovedBy(state store.Index) bool {
	satisfiedCount := 0
	for _, entries := range p.missing {
		if p.round.certifier.Env.Now()-p.startedAt >= 2*passInterval || len(statesync.ListNewer(entries, state)) == 0 {
			satisfiedCount++
		}
	}
	return 3*satisfiedCount > 2*len(p.missing) && state.Digest(p.round.config.Prefix) != p.proposal.Claim.Root
}
