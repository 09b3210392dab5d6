package lookup

import (
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
)

// startRound forgets the answers that are of no use. Rounds alternate between the newest
// configuration and the one with the most votes, either of which can be unable to answer.
func (c *call) startRound() {
	c.round, c.nextRoundAt, c.isRoundStart = c.round+1, 0, true
	c.target.failedAt = c.env.Now()
	c.locator.unresolved, c.locator.unverified = nil, nil
	// Members that have voted are not asked again, so they cannot show that the range has moved on.
	if newest := c.router.findRoute(c.key); newest != nil {
		c.findTally(newest.config.Ref)
	}
	for _, t := range c.tallies {
		t.Retain(c.operation.listUseful(t))
		t.isAbandoned = false
	}
	for slot := range c.members {
		c.members[slot].roundAttemptCount, c.members[slot].hasAnswered = 0, c.target.Voted().Has(slot)
	}
	c.resetWindow()
	c.setTarget(slices.MaxFunc(c.tallies, func(a, b *tally) int {
		if difference := a.Voted().Count() - b.Voted().Count(); c.round%2 == 0 && difference != 0 {
			return difference
		}
		return a.config.Compare(b.config.Ref)
	}))
}

// reviewTarget moves to a newer configuration that has as many votes, and to an older one only
// if the target cannot answer. So faulty members cannot steer the call backwards.
func (c *call) reviewTarget() {
	var declined ring.Slots
	for slot, member := range c.members {
		if member.hasAnswered && !c.target.Voted().Has(slot) {
			declined = declined.With(slot)
		}
	}
	c.target.isAbandoned = c.target.IncludesHonestMember(declined)
	// Faulty former members go on voting in an expired route, so their votes must not hold the call there.
	isUnsupported := !c.target.IncludesHonestMember(c.target.Voted())
	isExpired := c.round == 0 && c.target.isExpired(c.env.Now())
	for _, t := range c.tallies {
		isNewer := t.config.Compare(c.target.config.Ref) > 0
		isObsolete := isUnsupported && (isExpired || c.target.isRetiredBy(t.route))
		isBetter := isNewer && (isObsolete || t.Voted().Count() >= c.target.Voted().Count()) || c.target.isAbandoned && (isNewer || t.Voted() != 0)
		if isBetter && !t.isAbandoned && !c.isDone {
			c.setTarget(t)
		}
	}
}

func (c *call) setTarget(next *tally) {
	if next == c.target {
		return
	}
	members := make([]memberState, next.config.Size())
	for slot := range members {
		// A member almost always keeps its slot, and answers the outstanding query in next.
		if slot < len(c.members) && c.target.config.Members[slot].ID == next.config.Members[slot].ID {
			members[slot].dueAt, members[slot].forwardCount = c.members[slot].dueAt, c.members[slot].forwardCount
		}
		members[slot].hasAnswered = next.Voted().Has(slot)
	}
	c.target, c.members = next, members
	c.delegation.forgetProbes()
	c.usefulCount = c.operation.listUseful(next).Count()
	if !next.wasTarget {
		next.wasTarget, c.window = true, firstRoundAttempts*next.config.Size()
	}
	c.trace.emit(TraceRoute, identity.ID{}, "use configuration %s of %d members", next.config.Ref, next.config.Size())
	c.operation.acceptRoute(next.route)
}
