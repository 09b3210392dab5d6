package adversary

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// membership is a slot that the colluder holds or held.
type membership struct {
	config *ring.Config
	hash   ring.Hash
	tag    message.Tag
	slot   int
	// isOpen is set while the configuration is active and has no successor.
	isOpen bool
	// signed caches the colluder's statements, which it sends to many members.
	signed map[ring.Claim]*ring.Statement
	// reportRound is the counter of the latest false report.
	reportRound                 uint64
	hasAccused, hasReportedList bool
	// withheldUntil is the time until which the colluder conceals the successor, or zero.
	withheldUntil time.Duration
	recordPool    *recordPool
	falseRoot     *falseRoot
	mirroredRoots map[ring.Hash]bool
}

const (
	// firstReportRound is above the counters of honest reports, which follow the wall clock.
	firstReportRound = 1 << 48
	maxSignedClaims  = 64
)

func newMembership(config *ring.Config, slot int) *membership {
	hash := config.Hash()
	return &membership{
		config: config, hash: hash, tag: message.NewTag(hash), slot: slot,
		signed: map[ring.Claim]*ring.Statement{}, reportRound: firstReportRound, mirroredRoots: map[ring.Hash]bool{},
	}
}

// findMembership returns the colluder's membership in the configuration tag, or nil.
func (c *Colluder) findMembership(tag message.Tag) *membership {
	hasTag := func(s *membership) bool { return s.tag == tag }
	if !slices.ContainsFunc(c.memberships, hasTag) {
		c.rememberMemberships()
	}
	if index := slices.IndexFunc(c.memberships, hasTag); index >= 0 {
		return c.memberships[index]
	}
	return nil
}

// forEachOpenMembership calls act for each open membership, and reports whether any call returned true.
func (c *Colluder) forEachOpenMembership(act func(*membership) bool) (hasActed bool) {
	for _, s := range c.memberships {
		if s.isOpen && act(s) {
			hasActed = true
		}
	}
	return hasActed
}

// matchStatement returns the membership and the first statement in m, if m is a member's or a
// collector's push of one of kinds.
func (c *Colluder) matchStatement(m message.Message, kinds ...ring.ClaimKind) (*membership, *ring.Statement) {
	update, isUpdate := m.(*message.Update)
	if !isUpdate || len(update.Statements) == 0 || !slices.Contains(kinds, update.Statements[0].Kind) {
		return nil, nil
	}
	return c.findMembership(update.Tag), update.Statements[0]
}

func (c *Colluder) sign(s *membership, claim ring.Claim) *ring.Statement {
	if s.signed[claim] == nil {
		if len(s.signed) >= maxSignedClaims {
			clear(s.signed)
		}
		s.signed[claim] = ring.SignStatement(c.key, s.hash, s.slot, claim)
	}
	return s.signed[claim]
}

// signReport returns report as a statement that replaces all earlier reports of the colluder.
func (c *Colluder) signReport(s *membership, report *ring.Report) *ring.Statement {
	s.reportRound++
	statement := ring.SignStatement(c.key, s.hash, s.slot, ring.Claim{Kind: ring.ClaimReport, Round: s.reportRound, Subject: report.Hash()})
	statement.Report = report
	return statement
}

func (s *membership) buildUpdate(statements ...*ring.Statement) *message.Update {
	return &message.Update{Tag: s.tag, Statements: statements}
}

func (c *Colluder) sendToMembers(s *membership, m message.Message) {
	for slot := range s.config.AllSlots().Without(s.slot).All() {
		c.transport.Send(s.config.Contact(slot), m)
	}
}

// loadList returns the candidate list that the honest node holds for s, or nil.
func (c *Colluder) loadList(s *membership) *ring.CandidateList {
	if reply, isList := c.queryOwnNode(&message.ListRequest{Tag: s.tag}).(*message.ListReply); isList {
		return reply.List
	}
	return nil
}
