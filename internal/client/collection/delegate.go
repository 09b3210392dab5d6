package collection

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// MaxAttempts is the number of delegations in the first round of a read. Later rounds have one.
	MaxAttempts = 3
	// A read asks the members itself only up to these numbers of reads in its range, and this utilization of the uplink.
	maxDirectReads, maxDirectUpload = 6, 0.6
	// A direct read that has had maxDirectRounds further rounds asks an entry.
	maxDirectRounds = 1
	// entrySearchDelay is the time without entries after which a read searches for the route itself.
	entrySearchDelay = time.Second
)

// delegate is the state with which a read leaves the choice of members to the group.
type delegate struct {
	// latest is the newest delegation of the call. With isQueued, the call waits for another one to start.
	latest    *delegation
	isQueued  bool
	startedAt time.Duration
	// attemptCount counts the delegations of this round, and totalCount all.
	attemptCount, totalCount int
	// referred holds the entries from referrals, and used one ID for each request to an entry.
	referred []routing.Entry
	used     []identity.ID
	// responsive is the latest entry that has added useful votes in a retry.
	responsive identity.ID
	// confirmedRef is the latest configuration in which two entries have accepted a delegation, or nil.
	confirmedRef *ring.Ref
	// records holds what has arrived before the route, whose era decides whether it is valid.
	records []earlyRecord
	// cancelSearch is set once the search for the route has begun.
	cancelSearch env.Cancel
	// isRowSuspect says that the call has asked other peers for entries.
	isRowSuspect bool
}

type earlyRecord struct {
	from   identity.ID
	record *record.Record
}

// addRecord passes an unverified record to the operation, once the call has a target.
func (c *Call) addRecord(from identity.ID, attached *record.Record) {
	if c.target != nil {
		c.operation.AddRecord(from, attached)
	} else {
		c.delegate.records = append(c.delegate.records, earlyRecord{from, attached})
	}
}

// isRetry reports whether a delegation of the call has failed.
func (d *delegate) isRetry() bool { return d.totalCount > 1 || d.latest != nil && d.latest.hasEnded }

func (d *delegate) isPending() bool { return d.isQueued || d.latest != nil && !d.latest.hasEnded }

// prefersDirectRead reports whether c should ask the members itself, which saves a round trip. That needs a group whose
// quorum is not behind NAT, and an uplink that can carry a query for each member.
func (c *Call) prefersDirectRead() bool {
	collector, route := c.collector, c.collector.router.FindRoute(c.Key)
	if route == nil || route.HasRelayedMonitors() || route.Frontends.Count() < countFirstMembers(route.Config) {
		return false
	}
	isBurst := collector.readCount > smallBurst || collector.windows.CountRunning(route) > maxDirectReads
	return !isBurst && collector.transport.GetUploadUtilization() < maxDirectUpload
}

// startDelegated starts a read without waiting for its route, which an entry supplies during the round.
func (c *Call) startDelegated() {
	collector, d := c.collector, &c.delegate
	c.policy.isDelegated = true
	if route := collector.router.FindRoute(c.Key); route != nil && !route.IsUnconfirmed(collector.env.Now()) {
		c.awaitRoute()
		return
	}
	c.AddCleanup(collector.router.AwaitEntries(c.Key, c.Trace, c.addReferredEntries))
	c.AddCleanup(collector.env.After(entrySearchDelay, func() {
		if len(d.referred) == 0 {
			c.awaitRoute()
		}
	}))
}

func (c *Call) addReferredEntries(entries []routing.Entry) {
	d := &c.delegate
	entries = slices.DeleteFunc(entries, func(entry routing.Entry) bool { return slices.Contains(d.used, entry.ID) })
	d.referred = append(d.referred, entries...)
	if latest := d.latest; latest != nil && !latest.hasEnded && (c.target == nil || !latest.isAnswered()) && latest.width > 1 {
		// The first referral may be false, and its entries may answer.
		latest.addEntries(entries[:min(len(entries), hedgeCount)])
	}
	c.Advance()
}

// suspectEntries runs when no entry has accepted the read. Their row is false, or their route is outdated.
func (c *Call) suspectEntries() {
	switch d := &c.delegate; {
	case c.target != nil || d.isRowSuspect:
		c.suspectRoute()
	default:
		d.isRowSuspect = true
		c.AddCleanup(c.collector.router.AwaitReferrals(c.Key, c.Trace, c.addReferredEntries))
	}
}

// adoptFirstRoute gives a call without a target the route that has become known, and reports whether it has.
func (c *Call) adoptFirstRoute() bool {
	route := c.collector.router.FindRoute(c.Key)
	isAdopted := route != nil && c.target == nil && !c.IsDone()
	if isAdopted {
		c.setFirstTarget(route)
	}
	return isAdopted
}

// advanceWithoutRoute takes the next step of a delegated read that has no target yet.
func (c *Call) advanceWithoutRoute() {
	d := &c.delegate
	if c.adoptFirstRoute() {
		return
	}
	// Only hints can suspend an operation that has no votes.
	if d.isPending() || c.OnHint != nil && c.operation.Evaluate() || c.IsDone() {
		return
	}
	if d.totalCount > 0 {
		c.suspectRoute()
	}
	hasUnused := slices.ContainsFunc(d.referred, func(entry routing.Entry) bool { return !slices.Contains(d.used, entry.ID) })
	if hasUnused && d.totalCount < MaxAttempts && (d.totalCount == 0 || !c.collector.isCongested() || d.latest.findFastestReply() != 0) {
		d.attemptCount = 0
		c.collector.enqueueRead(c)
	}
}

// suspectRoute starts the search for the route, or the reviews that lead to one for its successor.
func (c *Call) suspectRoute() {
	switch latest := c.delegate.latest; {
	case c.target == nil:
		c.awaitRoute()
	case c.locator.cancelStep == nil && latest != nil && !latest.isAnswered() && latest.countRefusals() == 0 && c.isRouteSuspect():
		c.searchRoute()
	default:
		c.watchRoute()
	}
}

// delegateIfShort asks for further votes, unless a request for them is pending or the round has had its attempts.
func (c *Call) delegateIfShort(useful ring.Slots) {
	t, d := c.target, &c.delegate
	if d.isPending() {
		return
	}
	if d.totalCount > 0 && !t.IsQuorum(t.Voted()) {
		c.suspectRoute()
	}
	limit := 1
	if c.round == 0 && !c.collector.hasFailedRecently(t.Route) && !c.hasExhaustedMembers(useful) && !c.collector.isCongested() {
		limit = MaxAttempts
	}
	// If useful votes have not ended the first round, their record is missing, and may not exist.
	needsVotes := !t.IsQuorum(useful) || c.round > 0
	if needsVotes && d.attemptCount < limit && t.listUnanswered() != 0 {
		c.collector.enqueueRead(c)
	}
}

// hasExhaustedMembers reports whether a second leader has added nothing to the votes of the first.
func (c *Call) hasExhaustedMembers(useful ring.Slots) bool {
	latest := c.delegate.latest
	return latest != nil && latest.request.VoteCount > 0 && latest.hasResult() && latest.verified&useful == 0
}

// sendsProbes reports whether the next delegation names a few members, as a later round does while members are missing.
// Under overload it joins a shared round instead.
func (c *Call) sendsProbes() bool {
	latest := c.delegate.latest
	if c.round == 0 || latest != nil && latest.countRefusals() > 0 || c.collector.transport.GetLoadDelay() > rpc.TimeoutMargin {
		return false
	}
	return c.target.IncludesHonestMember(c.target.Voted()) || latest != nil && latest.isAnswered()
}

// chooseProbedMembers returns as many of missing as the window of the target allows, the least asked first.
func (c *Call) chooseProbedMembers(missing ring.Slots) (chosen ring.Slots) {
	t := c.target
	ranked := c.collector.ranker.Rank(t.Config(), missing, t.computeReusePenalty)
	for _, slot := range ranked[:min(len(ranked), max(t.window, 2*roundProbeCount))] {
		chosen = chosen.With(slot)
		t.queryCounts[slot]++
	}
	return chosen
}

func (c *Call) buildRead() *message.Read {
	return c.operation.BuildQuery(message.QueryHeader{}, true).(*message.Read)
}

// noteAttempt records that d asks for the votes of c.
func (c *Call) noteAttempt(d *delegation) {
	state := &c.delegate
	if state.totalCount == 0 {
		state.startedAt = c.collector.env.Now()
	} else {
		c.Trace.Emit(tracing.Timeout, identity.ID{}, "%d votes so far in round %d", c.CountVotes(), c.round)
	}
	state.latest, state.isQueued, state.responsive = d, false, identity.ID{}
	state.attemptCount++
	state.totalCount++
	c.hasQueried = true
	c.AddCleanup(d.releaseCall)
}
