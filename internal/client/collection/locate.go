package collection

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// staleRouteDelay is the time after which a call with hardly any votes suspects its route.
	staleRouteDelay = 500 * time.Millisecond
	// stalledSearchInterval separates the searches of a call that has more than f votes, but no quorum. It asks
	// only the other members again, and if those are dead, none can tell it that the range was recovered.
	stalledSearchInterval = 10 * time.Second
	// A call asks at most maxAbstainerFetches abstaining members of each target for their route, and
	// makes at most maxFetches such requests in all.
	maxAbstainerFetches = 2
	maxFetches          = ring.MaxGroupSize / 2
)

// unresolvedVote is an abstention, or a vote in a configuration whose proof the client lacks.
type unresolvedVote struct {
	message.Vote
	voter     ring.Contact
	isQueried bool
}

// locator is the state with which a call finds configurations other than its first.
type locator struct {
	// unresolved holds at most one vote of each voter.
	unresolved []unresolvedVote
	// fetch is the latest request for a proof.
	fetch *fanout.Request
	// targetFetchCount counts the requests since the target has changed.
	fetchCount, targetFetchCount, searchCount int
	// searchedAt is when the latest search began, or zero.
	searchedAt time.Duration
	// verifiedTallyCount is the number of tallies against which all forwarded votes were checked.
	verifiedTallyCount int
	// cancelStep stops the search for a newer route, or the timer before it.
	cancelStep env.Cancel
}

func (l *locator) addUnresolved(voter ring.Contact, vote message.Vote) {
	if index := slices.IndexFunc(l.unresolved, func(other unresolvedVote) bool { return other.voter.ID == voter.ID }); index >= 0 {
		l.unresolved[index].Vote = vote
	} else {
		l.unresolved = append(l.unresolved, unresolvedVote{Vote: vote, voter: voter})
	}
}

// chooseSource returns a voter that was not asked yet, with the most common Ref and preferably
// an address, or nil. Only a Ref with more than minVotes votes matters, and abstentions only if
// there are also more than minAbstentions.
func (l *locator) chooseSource(minVotes, minAbstentions int) (source *unresolvedVote) {
	counts, bestScore, usesAbstainers := map[ring.Ref]int{}, 0, l.targetFetchCount < maxAbstainerFetches
	for _, vote := range l.unresolved {
		counts[vote.Ref]++
	}
	for index, vote := range l.unresolved {
		score := 2 * counts[vote.Ref]
		if vote.voter.IsReachable() {
			score++
		}
		isCredible := counts[vote.Ref] > minVotes && (vote.Status != message.VoteAbstain || usesAbstainers && counts[vote.Ref] > minAbstentions)
		if isCredible && !vote.isQueried && score > bestScore {
			source, bestScore = &l.unresolved[index], score
		}
	}
	return source
}

// resolveVotes counts the votes whose configuration has become known.
func (c *Call) resolveVotes() {
	l := &c.locator
	l.unresolved = slices.DeleteFunc(l.unresolved, func(vote unresolvedVote) bool {
		if vote.Status == message.VoteAbstain {
			return false
		}
		t := c.findTally(vote.Ref)
		if t != nil {
			t.Add(vote.voter.ID, vote.Vote)
		}
		return t != nil
	})
	if l.verifiedTallyCount < len(c.tallies) {
		l.verifiedTallyCount = len(c.tallies)
		for _, x := range c.exchanges {
			x.verifyVotes()
		}
	}
}

// fetchConfiguration requests the proofs that unresolved votes need, one at a time.
func (c *Call) fetchConfiguration() {
	l := &c.locator
	if len(l.unresolved) == 0 || l.fetch.IsPending() || l.fetchCount >= maxFetches {
		return
	}
	// In the first round, a few votes elsewhere are more likely to be false than to lead to a quorum.
	minVotes := 0
	if c.round == 0 {
		minVotes = c.target.Voted().Count() / 4
	}
	source := l.chooseSource(minVotes, c.target.Config().FaultLimit()/3)
	if source == nil {
		return
	}
	var exact *ring.Ref
	if source.Status != message.VoteAbstain {
		exact = new(source.Ref)
	}
	voter, fetch := source.voter, c.hedger.Add(c.collector.ranker.EstimateTimeout(source.voter.ID))
	source.isQueried, l.fetch, l.fetchCount, l.targetFetchCount = true, fetch, l.fetchCount+1, l.targetFetchCount+1
	c.Trace.Emit(tracing.Route, voter.ID, "request the configuration in which it votes")
	c.collector.router.Fetch(voter, c.Key, exact, func(_ *routing.Route, err error) {
		fetch.End()
		if c.IsDone() {
			return
		}
		if err != nil {
			c.Trace.Emit(tracing.Rejected, voter.ID, "%v", err)
		}
		c.adoptNewestRoute()
		c.Advance()
	})
}

// watchRoute makes a call search for a successor of its first target if that yields few votes. An
// expired route is only a hint, so its search races with the first queries.
func (c *Call) watchRoute() {
	switch route, now := c.target.Route, c.collector.env.Now(); {
	case c.locator.cancelStep != nil:
	case route.IsExpired(now):
		c.searchRoute()
	case route.IsUnconfirmed(now):
		// After a long absence, most saved routes have lost all their members.
		c.scheduleRouteCheck(staleRouteDelay / 2)
	default:
		c.scheduleRouteCheck(staleRouteDelay)
	}
}

// scheduleRouteCheck searches after delay if the route is suspect then. Load postpones that, but
// leaves most of the remaining time for the search and the queries after it.
func (c *Call) scheduleRouteCheck(delay time.Duration) {
	collector := c.collector
	delay += c.policy.latency
	extended := overload.ExtendTimeout(collector.transport, delay+2*collector.transport.GetQueueDelay(), overload.Fallback)
	c.locator.cancelStep = collector.env.After(max(delay, min(extended, (c.Deadline-collector.env.Now())/4)), func() {
		if c.isRouteSuspect() {
			c.searchRoute()
		} else {
			c.scheduleRouteCheck(routing.SearchInterval)
		}
	})
}

// isRouteSuspect reports whether the votes so far fail to show that the route is current. Faulty
// former members can supply up to f of them, and those that a recovery has left behind even more.
func (c *Call) isRouteSuspect() bool {
	voteCount, age := 0, c.collector.env.Now()-c.startedAt
	for _, t := range c.tallies {
		voteCount = max(voteCount, t.Voted().Count())
	}
	switch {
	case c.target.Route.HasQuorumSince(c.collector.env.Now() - 4*overload.ExtendTimeout(c.collector.transport, staleRouteDelay, overload.Fallback)):
		// An overload explains the lack of votes, and searches would add to it.
		return false
	case age < routing.SearchInterval:
		// The votes of a delegation come only with its result.
		confirmed := c.delegate.confirmedRef
		return voteCount < min(2, c.target.Config().Quorum()) && (confirmed == nil || *confirmed != c.target.Config().Ref)
	}
	return voteCount <= c.target.Config().FaultLimit() || c.round > 2 && !env.IsRecent(c.locator.searchedAt, c.collector.env.Now(), stalledSearchInterval)
}

func (c *Call) searchRoute() {
	l := &c.locator
	options := routing.SearchOptions{Width: c.collector.chooseSearchWidth(), IsSuspect: true, IsRetry: l.searchCount > 0, Trace: c.Trace}
	// An honest member still votes in the route, as in every group during a partition.
	options.IsPrecaution = c.target.IncludesHonestMember(c.target.Voted())
	l.searchCount, l.searchedAt = l.searchCount+1, c.collector.env.Now()
	l.cancelStep = c.collector.router.Search(c.Key, options, func(found *routing.Route, _ error) {
		delay := routing.SearchInterval
		if found != c.target.Route {
			delay = staleRouteDelay
		}
		c.scheduleRouteCheck(delay)
		c.adoptNewestRoute()
		c.Advance()
	})
}
