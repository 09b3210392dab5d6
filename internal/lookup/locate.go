package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// staleRouteDelay is the time after which a call with few votes suspects its route.
const staleRouteDelay = 400 * time.Millisecond

// parkedVote is an abstention, or a vote in a configuration whose proof the client lacks.
type parkedVote struct {
	message.Vote
	voter     identity.ID
	requested *route
	slot      int
	isAsked   bool
}

// locator is the state with which a call finds configurations other than its first.
type locator struct {
	// parked holds at most one vote of each voter.
	parked []parkedVote
	// dueAt is when the latest request for a proof becomes overdue.
	dueAt time.Duration
	// isRefreshing is set while a search runs, and hasRefreshed for the rest of its round.
	isRefreshing, hasRefreshed bool
}

func (l *locator) park(vote parkedVote) {
	index := slices.IndexFunc(l.parked, func(other parkedVote) bool { return other.voter == vote.voter })
	if index < 0 {
		l.parked = append(l.parked, vote)
		return
	}
	vote.isAsked = l.parked[index].isAsked
	l.parked[index] = vote
}

func (l *locator) reset() { l.parked, l.hasRefreshed = nil, l.isRefreshing }

// chooseSource returns a voter that was not asked yet, with the most common Ref and preferably
// an address, or nil. Abstentions matter only if there are more than minAbstentions.
func (l *locator) chooseSource(minAbstentions int) (source *parkedVote) {
	counts, bestScore := map[ring.Ref]int{}, 0
	for _, vote := range l.parked {
		counts[vote.Ref]++
	}
	for index, vote := range l.parked {
		score := 2 * counts[vote.Ref]
		if vote.requested.reachable.Has(vote.slot) {
			score++
		}
		if !vote.isAsked && score > bestScore && (vote.Status != message.VoteAbstain || counts[vote.Ref] > minAbstentions) {
			source, bestScore = &l.parked[index], score
		}
	}
	return source
}

// replayParkedVotes counts the parked votes whose configuration has become known.
func (c *call) replayParkedVotes() {
	c.locator.parked = slices.DeleteFunc(c.locator.parked, func(vote parkedVote) bool {
		if vote.Status == message.VoteAbstain {
			return false
		}
		t := c.findTally(vote.Ref)
		if t != nil {
			t.add(vote.voter, vote.Vote)
		}
		return t != nil
	})
}

// locateConfigurations fetches the proofs that parked votes need, one at a time, and refreshes
// a route that yields few votes. It returns the time at which the fetch becomes overdue.
func (c *call) locateConfigurations() time.Duration {
	l, now := &c.locator, c.env.Now()
	if len(l.parked) > 0 && now >= l.dueAt {
		if source := l.chooseSource(c.target.config.FaultLimit() / 3); source != nil {
			c.fetchConfiguration(source)
		}
	}
	staleAt := c.startedAt + staleRouteDelay + c.policy.latency + 2*c.router.getQueueDelay()
	c.scheduleWake(staleAt)
	// A member that votes in a known configuration shows that the route leads somewhere.
	isStarved := now >= staleAt && c.target.voted.Count() < min(2, c.target.config.Quorum())
	if !l.hasRefreshed && (isStarved || c.round > 0) {
		l.isRefreshing, l.hasRefreshed = true, true
		c.addCleanup(c.router.startSearch(c.key, searchOptions{confirmationCount: refreshConfirmations, trace: c.trace}, func(*route, error) {
			l.isRefreshing = false
			c.adoptNewestRoute()
		}))
	}
	return l.dueAt
}

func (c *call) fetchConfiguration(source *parkedVote) {
	var exact *ring.Ref
	if source.Status != message.VoteAbstain {
		exact = new(source.Ref)
	}
	voter, dueAt := source.voter, c.env.Now()+c.router.estimateTimeout(source.requested, source.slot)
	source.isAsked, c.locator.dueAt = true, dueAt
	c.trace.emit(TraceRoute, voter, "request the configuration in which it votes")
	c.router.fetch(source.requested.config.Contact(source.slot), c.key, exact, func(_ *route, err error) {
		if c.isDone {
			return
		}
		if err != nil {
			c.trace.emit(TraceRejected, voter, "%v", err)
		}
		if c.locator.dueAt == dueAt {
			c.locator.dueAt = 0
		}
		c.adoptNewestRoute()
	})
}

func (c *call) adoptNewestRoute() {
	if newest := c.router.findRoute(c.key); newest != nil {
		c.findTally(newest.config.Ref)
	}
	c.advance()
}
