package certifier

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

const (
	// proposalsPerPeriod is the sustained rate at which a member answers one monitor.
	proposalsPerPeriod = 5
	// stepRequestCost is the budget that a StepRequest takes for each credential; see admitRequest.
	stepRequestCost = 250 * time.Millisecond
)

func (c *Certifier) handleProposal(request *rpc.Request, proposal *message.StateProposal) {
	claim := &proposal.Claim
	config := c.findConfig(claim.Ref)
	g := c.findGroup(claim.Ref.Prefix)
	if config == nil || !c.admitRequest(g, config, config.Monitors(), request.From, c.getPeriod(config)/proposalsPerPeriod) {
		request.Reply(&message.StateVote{})
		return
	}
	g.schedule.addProposal(request.From, config.FindSlot(request.From), c.Env.Now())
	c.Time.FindBounds(claim.Origin)
	sendVote := func() { request.Reply(c.voteOnClaim(g, claim)) }
	switch repairRequest, isHeld := c.reconstructLocally(g, request.From, proposal); {
	case isHeld:
		sendVote()
	case repairRequest != nil:
		request.Reply(repairRequest)
	default:
		c.awaitComparison(g, request.From, proposal, sendVote)
	}
}

// voteOnClaim signs claim if the signing rule allows it.
func (c *Certifier) voteOnClaim(g *group, claim *certificate.Claim) *message.StateVote {
	vote, config := new(message.StateVote), c.findConfig(claim.Ref)
	state, found := g.states.find(claim.Root)
	if vote.LacksState = !found; config == nil || !found || errors.Is(c.Store.Err(), store.ErrCorrupt) {
		return vote
	}
	if bounds, _ := c.Time.Clock.Read().Find(claim.Origin); bounds.IsTooOld(config.CertificateLifetime()) || c.Time.IsPremature(claim.Origin) {
		return vote
	}
	if !claim.MatchesWallTime(c.Time.GetWallTime()) {
		c.Time.SuggestSurvey()
		return vote
	}
	missing, isTimely := c.listMissing(claim, config, state)
	// Members that miss the same entries in state name different ones.
	c.Env.Random().Shuffle(len(missing), func(a, b int) { missing[a], missing[b] = missing[b], missing[a] })
	vote.Missing = missing[:min(len(missing), message.MaxMissingEntries)]
	if isTimely && len(missing) == 0 {
		// A tenth of the proposals are retransmissions.
		if statement := certificate.NewStatement(*claim, config); statement != g.signed {
			g.signed, g.share = statement, c.secretKey.Sign(statement.BuildSignedMessage(c.Network.ID))
		}
		vote.Share = new(g.share)
	}
	return vote
}

func (c *Certifier) handleStepRequest(request *rpc.Request, m *message.StepRequest) {
	vote, config := new(message.StateVote), c.findConfig(m.Ref)
	cost := time.Duration(1+len(m.Update.Credentials)) * stepRequestCost
	if config != nil && c.admitRequest(c.findGroup(config.Prefix), config, config.Monitors(), request.From, cost) {
		if next, err := m.Update.Apply(&m.Previous, config); err == nil {
			vote.Share = new(c.secretKey.Sign(certificate.BuildStepMessage(c.Network.ID, &m.Previous, next)))
		}
	}
	request.Reply(vote)
}

func (c *Certifier) handleCredentialRequest(request *rpc.Request, _ *message.CredentialRequest) {
	request.Reply(&message.CredentialReply{Credential: *c.getCredential()})
}
