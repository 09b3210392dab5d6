package collection

import (
	"math"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/tracing"
)

// Tally holds the votes of one call in one configuration, and what the call has asked of its members.
type Tally struct {
	*quorum.Tally
	Route *routing.Route
	// declined holds the members that have answered in this round with a vote elsewhere, or with none.
	declined ring.Slots
	// suspected holds the members for which an entry has delivered an invalid vote in this round.
	suspected ring.Slots
	// paused holds the members that have refused a write for the time being in an earlier round.
	paused ring.Slots
	// named holds the members that the call has named in this round, and hedged those that it has
	// named twice. With isProbing it names each only once.
	named, hedged ring.Slots
	// queryCounts counts the queries that have named each member, or that it was to forward.
	queryCounts [ring.MaxGroupSize]uint16
	// window is the number of members that the call may still name in this round. With isProbing it
	// grows when the useful votes exceed usefulCount.
	window, usefulCount  int
	isProbing, wasTarget bool
}

// isAbandoned reports whether so many members have declined that this round cannot succeed in t.
func (t *Tally) isAbandoned() bool { return t.IncludesHonestMember(t.declined &^ t.Voted()) }

// listUnanswered returns the members from which a vote may still be asked in this round.
func (t *Tally) listUnanswered() ring.Slots { return t.Config().AllSlots() &^ t.Voted() &^ t.declined }

// openTally returns the tally of proven, and creates it if necessary.
func (c *Call) openTally(proven *routing.Route) *Tally {
	if index := slices.IndexFunc(c.tallies, func(t *Tally) bool { return t.Config().Ref == proven.Config.Ref }); index >= 0 {
		return c.tallies[index]
	}
	t := &Tally{Tally: quorum.NewTally(proven.Config), Route: proven}
	c.tallies = append(c.tallies, t)
	return t
}

// findTally returns the tally of ref, or nil unless ref is proven and contains the key.
func (c *Call) findTally(ref ring.Ref) *Tally {
	if c.target != nil && c.target.Config().Ref == ref {
		return c.target
	}
	if proven := c.collector.router.FindRef(ref); proven != nil && ref.Prefix.Contains(c.Key) {
		return c.openTally(proven)
	}
	return nil
}

// adoptNewestRoute makes the newest cached route of the key a possible target.
func (c *Call) adoptNewestRoute() {
	if newest := c.collector.router.FindRoute(c.Key); newest != nil {
		c.openTally(newest)
	}
}

// StartRound forgets the answers that are of no use, and lets the call ask a few members, or
// minWindow. Rounds alternate between the newest configuration and the one with the most votes,
// either of which can be unable to answer.
func (c *Call) StartRound(minWindow int) {
	c.round++
	c.endBackoff()
	c.locator.unresolved, c.delegate.attemptCount = nil, 0
	c.exchanges = slices.DeleteFunc(c.exchanges, func(x *exchange) bool { return x.isClosed })
	// Members that have voted are not asked again, so they cannot show that the range has moved on.
	c.adoptNewestRoute()
	// A leader may have paths that the client lacks. Under load, direct queries cost the members less than a round.
	if !c.policy.isBroadcast && c.collector.transport.GetLoadDelay() == 0 && c.round > maxDirectRounds {
		c.policy.isDelegated = true
	}
	for _, t := range c.tallies {
		t.paused |= t.FilterStatus(message.VotePaused)
		t.Retain(c.operation.ListUseful(t))
		if complete := t.Voted() &^ t.ListPartial(); !t.IncludesHonestMember(complete) {
			// The partial voters may have finished their takeover since.
			t.Retain(complete)
		}
		t.declined, t.suspected, t.named, t.hedged = 0, 0, 0, 0
		t.usefulCount, t.window, t.isProbing = t.Voted().Count(), max(roundProbeCount, minWindow), true
		if t.Config().Quorum()-t.usefulCount <= roundProbeCount {
			t.window = max(t.window, windowStep)
		}
	}
	c.setTarget(slices.MaxFunc(c.tallies, func(a, b *Tally) int {
		if difference := a.usefulCount - b.usefulCount; c.round%2 == 0 && difference != 0 {
			return difference
		}
		return a.Config().Compare(b.Config().Ref)
	}))
}

// checkTarget moves to a newer configuration that has as many votes, and to an older one only
// if the target cannot answer. So faulty members cannot steer the call backwards.
func (c *Call) checkTarget() {
	for _, t := range c.tallies {
		current := c.target
		isNewer := t.Config().Compare(current.Config().Ref) > 0
		// Faulty former members go on voting in an obsolete route, so their votes must not hold the call there.
		isObsolete := !current.IncludesHonestMember(current.Voted()) &&
			(current.Route.IsRetiredBy(t.Route) || !t.wasTarget && current.Route.IsExpired(c.collector.env.Now()))
		isBetter := isNewer && (isObsolete || t.Voted().Count() >= current.Voted().Count()) || current.isAbandoned() && (isNewer || t.Voted() != 0)
		if isBetter && !t.isAbandoned() && !c.IsDone() {
			c.setTarget(t)
		}
	}
}

// setTarget makes the call ask the members of next. A new target gets a full first round.
func (c *Call) setTarget(next *Tally) {
	if next == c.target {
		return
	}
	c.target = next
	c.Trace.Emit(tracing.Route, identity.ID{}, "use configuration %s of %d members", next.Config().Ref, next.Config().Size())
	c.operation.AcceptRoute(next.Route)
	if c.IsDone() || next.wasTarget {
		return
	}
	c.collector.windows.NoteRoute(c.Key)
	next.wasTarget, c.locator.targetFetchCount = true, 0
	switch {
	case !c.policy.isBroadcast && c.collector.hasFailedRecently(next.Route):
		// Even a refused query takes processor time.
		c.endBackoff()
		next.window, next.isProbing = roundProbeCount, true
	default:
		c.endBackoff()
		next.window = math.MaxInt
	}
	if !c.delegate.isPending() {
		c.delegate.attemptCount = 0
	}
	// A delegated read has no votes before its result, so it suspects its route only after a failed attempt.
	if !c.policy.isDelegated || next.Route.IsExpired(c.collector.env.Now()) && len(c.delegate.referred) == 0 {
		c.watchRoute()
	}
}
