package adversary

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

func init() {
	// One agreement has one ranking and many votes, so the count of mirrored votes shows no occasion for a conflicting decision.
	registerTactic(tactic{strategy: "equivocate", name: "mirrored_vote", precondition: "agreement", onRequest: mirrorVotes, onSend: suppressOwnVote, isOneWay: true})
	registerTactic(tactic{strategy: "stall_coordination", name: "withheld_statement", onSend: withholdStatements, onReply: withholdFacts})
	registerTactic(tactic{strategy: "stall_coordination", name: "hidden_decision", precondition: "decision", onSend: withholdDecision, onReply: withholdSuccessor})
}

// maxWithheldHeartbeats bounds how long a colluder conceals a decision.
const maxWithheldHeartbeats = 4

// mirrorVotes tells each member that the colluder is in that member's round, and prevotes and
// precommits what that member voted for. So every side of a disagreement gets all colluders' votes.
func mirrorVotes(c *Colluder, request *rpc.Request) bool {
	s, _ := c.matchStatement(request.Message, ring.ClaimRound, ring.ClaimPrevote, ring.ClaimPrecommit)
	if s == nil || c.isColluder(request.From) {
		return false
	}
	hasMirrored := false
	for _, vote := range request.Message.(*message.Update).Statements {
		if int(vote.Slot) < s.config.Size() && !c.listColluders(s.config).Has(int(vote.Slot)) {
			c.mirrorVote(s, vote)
			hasMirrored = true
		}
	}
	if hasMirrored {
		c.dispatch(request)
	}
	return hasMirrored
}

func (c *Colluder) mirrorVote(s *membership, vote *ring.Statement) {
	kinds := []ring.ClaimKind{ring.ClaimPrevote, ring.ClaimPrecommit}
	if vote.Kind == ring.ClaimRound {
		kinds = []ring.ClaimKind{ring.ClaimRound}
	}
	update := s.buildUpdate()
	for _, kind := range kinds {
		update.Statements = append(update.Statements, c.sign(s, ring.Claim{Kind: kind, Round: vote.Round, Subject: vote.Subject}))
	}
	c.transport.Send(s.config.Contact(int(vote.Slot)), update)
}

// suppressOwnVote keeps the honest node's votes, other than proposals, from preceding the mirrored ones.
func suppressOwnVote(c *Colluder, _ ring.Contact, m message.Message) bool {
	s := c.matchClaim(m, ring.ClaimPrevote, ring.ClaimPrecommit)
	return s != nil && !isProposal(m)
}

// matchClaim is like matchStatement, and also matches a certificate.
func (c *Colluder) matchClaim(m message.Message, kinds ...ring.ClaimKind) *membership {
	if update, isUpdate := m.(*message.Update); isUpdate && len(update.Certificates) > 0 && slices.Contains(kinds, update.Certificates[0].Kind) {
		return c.findMembership(update.Tag)
	}
	s, _ := c.matchStatement(m, kinds...)
	return s
}

func withholdStatements(c *Colluder, _ ring.Contact, m message.Message) bool {
	s := c.matchClaim(m, ring.ClaimReport, ring.ClaimRound, ring.ClaimPrevote, ring.ClaimPrecommit,
		ring.ClaimReady, ring.ClaimRetire, ring.ClaimPromise, ring.ClaimMergeRelease)
	return s != nil
}

// withholdFacts answers a pull as if the colluder knew nothing new, and ignores order requests.
func withholdFacts(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	switch reply := reply.(type) {
	case *message.Update:
		request.Reply(&message.Update{Tag: reply.Tag})
		return true
	case *message.OrderReply:
		return true
	}
	return false
}

// withholdDecision sends the colluder's precommit to one member only. The colluders and that member
// may then decide while the others go on to later rounds.
func withholdDecision(c *Colluder, to ring.Contact, m message.Message) bool {
	if update, isUpdate := m.(*message.Update); isUpdate && len(update.Related) > 0 {
		return c.isWithholding() && !c.isColluder(to.ID)
	}
	s := c.matchClaim(m, ring.ClaimPrecommit)
	if s == nil || c.isColluder(to.ID) {
		return false
	}
	if s.withheldUntil == 0 {
		heartbeatCount := 1 + c.chooseShared(maxWithheldHeartbeats, s.hash[:])
		s.withheldUntil = c.env.Now() + time.Duration(heartbeatCount)*c.network.Timing.Heartbeat
	}
	return s.config.FindSlot(to.ID) != c.chooseShared(s.config.Size(), s.tag[:])
}

// withholdSuccessor withholds every reply that could reveal a hidden decision.
func withholdSuccessor(c *Colluder, request *rpc.Request, reply message.Message) bool {
	switch reply.(type) {
	case *message.Update, *message.Description, *message.RouteReply:
		return c.isWithholding() && !c.isColluder(request.From)
	}
	return false
}

func (c *Colluder) isWithholding() bool {
	return slices.ContainsFunc(c.memberships, func(s *membership) bool { return c.env.Now() < s.withheldUntil })
}
