package collection

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// MaxAttempts is the number of delegations in the first round of a read. Later rounds have one.
	MaxAttempts = 3
	// A read has fewer entries while more than these numbers of reads run, to spare the uplink and the NAT table.
	smallBurst, largeBurst = 24, 80
	// While maxUnbatchedCount delegations run in one range, further reads wait up to batchDelay, and share the next one.
	maxUnbatchedCount = 2
	batchDelay        = 30 * time.Millisecond
	// A read asks the members itself only up to these numbers of reads in its range, and this utilization of the uplink.
	maxDirectReads, maxDirectUpload = 6, 0.6
	// A direct read that has had maxDirectRounds further rounds asks an entry.
	maxDirectRounds = 1
	// A client has fewer entries above this utilization of its processor.
	busyUtilization = 0.2
	// linkSlack covers the variation of the queue in a congested link.
	linkSlack = 150 * time.Millisecond
	// From an ackDelay of congestedAckDelay, a read replaces no entry and has one attempt in each round. The measure lasts for ackDelayLifetime.
	congestedAckDelay, maxAckDelay, ackDelayLifetime = 300 * time.Millisecond, 2 * time.Second, time.Minute
	// maxLinkDelay is about the largest buffer of a home router.
	maxLinkDelay = time.Second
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

// batchKey names the reads that can share a delegation.
type batchKey struct {
	// prefix is the range. If that is an estimate, entry is the first known entry.
	prefix keyspace.Prefix
	entry  identity.ID
	// previous is the delegation that has failed all of the reads, or nil.
	previous                   *delegation
	terms                      message.ReadTerms
	needsValues, needsNoQuorum bool
}

// batcher collects the reads of one batchKey.
type batcher struct {
	waiting      []*Call
	runningCount int
	cancelFlush  env.Cancel
}

// enqueueRead adds c to the next delegation in its range.
func (c *Collector) enqueueRead(call *Call) {
	d, query := &call.delegate, call.buildRead()
	key := batchKey{previous: d.latest, terms: getTerms(query), needsValues: query.NeedsValue, needsNoQuorum: call.NeedsNoQuorum && d.latest == nil}
	if call.target != nil {
		key.prefix = call.target.Config().Prefix
	} else {
		key.prefix, key.entry = call.Key.Prefix(c.router.EstimateDepth()), d.referred[0].ID
	}
	b := c.batchers[key]
	if b == nil {
		b = new(batcher)
		c.batchers[key] = b
	}
	d.isQueued, b.waiting = true, append(b.waiting, call)
	switch {
	case len(b.waiting) == message.MaxReadKeys || len(b.waiting) == 1 && b.runningCount < maxUnbatchedCount:
		c.scheduleFlush(key, b, 0)
	case len(b.waiting) == 1:
		c.scheduleFlush(key, b, batchDelay)
	}
}

func (c *Collector) scheduleFlush(key batchKey, b *batcher, delay time.Duration) {
	b.cancelFlush.Stop()
	b.cancelFlush = c.env.After(delay, func() {
		calls := slices.DeleteFunc(b.waiting, (*Call).IsDone)
		b.waiting, b.cancelFlush = nil, nil
		for batch := range slices.Chunk(calls, message.MaxReadKeys) {
			isBusy := b.runningCount >= maxUnbatchedCount || len(calls) > message.MaxReadKeys
			b.runningCount++
			c.startBatch(batch, isBusy, func() {
				b.runningCount--
				c.updateBatcher(key, b)
			})
		}
		c.updateBatcher(key, b)
	})
}

// startBatch starts the delegation of calls. In a burst, the first contact with a group waits for the uplink.
func (c *Collector) startBatch(calls []*Call, isBusy bool, onEnded func()) {
	if calls[0].target == nil && c.readCount > smallBurst {
		c.bursts.pacedAt = c.env.Now()
	}
	if !c.bursts.isPacing() {
		c.startDelegation(calls, isBusy, onEnded)
		return
	}
	c.bursts.admit(calls[0].delegate.totalCount > 0, func() {
		if open := slices.DeleteFunc(calls, (*Call).IsDone); len(open) > 0 {
			c.startDelegation(open, isBusy, onEnded)
		} else {
			onEnded()
		}
	})
}

// updateBatcher ends the wait of the reads in b once few delegations run, and deletes b when it is idle.
func (c *Collector) updateBatcher(key batchKey, b *batcher) {
	switch {
	case len(b.waiting) > 0 && b.runningCount < maxUnbatchedCount:
		c.scheduleFlush(key, b, 0)
	case len(b.waiting) == 0 && b.runningCount == 0:
		delete(c.batchers, key)
	}
}

func getTerms(query *message.Read) message.ReadTerms {
	return message.ReadTerms{IncludesPromises: query.IncludesPromises, Deadline: query.Deadline}
}

func (c *Call) buildRead() *message.Read {
	return c.operation.BuildQuery(message.QueryHeader{}, true).(*message.Read)
}

func (c *Collector) getAckDelay() time.Duration {
	if env.IsRecent(c.ackMeasuredAt, c.env.Now(), ackDelayLifetime) {
		return c.ackDelay
	}
	return 0
}

// isCongested reports whether even the most punctual entries of the latest reads were late. Further requests would prolong that.
func (c *Collector) isCongested() bool {
	return c.getAckDelay() > congestedAckDelay && !c.hasLinkDelay()
}

// hasLinkDelay reports whether other traffic keeps a queue in the local link. That delays each request once, however many there are.
func (c *Collector) hasLinkDelay() bool {
	return c.transport.IsLinkCongested() && c.getAckDelay() < maxLinkDelay
}

func (c *Collector) estimateSlack() time.Duration {
	if c.hasLinkDelay() {
		return max(c.getAckDelay()+linkSlack-fanout.ComputeLoadExtension(c.transport), 0)
	}
	return 2 * c.getAckDelay()
}

// countEntries returns the number of entries for the next delegation of c. A fifth of them may collude, so only
// four keep that out of the p99.
func (c *Call) countEntries(isBusy, leadsItself bool) int {
	collector, previous := c.collector, c.delegate.latest
	readCount := collector.readCount
	if collector.bursts.isPacing() {
		// The reads of one group share their entries.
		readCount = min(readCount, 1<<collector.router.EstimateDepth())
		isBusy = isBusy || previous == nil && len(collector.bursts.waiting) > 0
	}
	isFailing := c.target != nil && collector.hasFailedRecently(c.target.Route)
	switch {
	case collector.hasLinkDelay() && !isBusy && readCount <= smallBurst && (isFailing || leadsItself):
		return 2
	case isBusy || readCount > largeBurst && (previous == nil || previous.countRefusals() > 0) || leadsItself && collector.transport.GetLoadDelay() > rpc.TimeoutMargin:
		return 1
	case isFailing && (previous == nil || previous.hasResult() || previous.countRefusals() > 0):
		// The entries are not the cause.
		return 1
	case c.target != nil && c.target.Route.HasRelayedMonitors():
		// Each entry costs the relays about as much as the round.
		return 2
	case leadsItself || readCount > smallBurst || collector.isCongested():
		return 2
	case collector.env.GetProcessorUtilization() > busyUtilization:
		return 3
	}
	return message.MaxFirstEntries
}

// chooseEntries returns up to count of the entries that c has used least. A client that is busy in one range spreads
// its reads over the group.
func (c *Call) chooseEntries(count int, isBusy bool) []routing.Entry {
	d, router := &c.delegate, c.collector.router
	var entries []routing.Entry
	if c.target == nil || c.target.Route.IsUnconfirmed(c.collector.env.Now()) {
		entries = slices.Concat(router.ListEntries(c.Key), d.referred)
	} else if !isBusy {
		entries = router.ListEntries(c.Key)
	}
	if t := c.target; t != nil {
		// Entries outside the route are worth a try only if the route may be outdated. A retry chooses among all members.
		isUnconfirmed := t.Route.IsUnconfirmed(c.collector.env.Now())
		entries = slices.DeleteFunc(entries, func(entry routing.Entry) bool {
			if t.Config().FindSlot(entry.ID) >= 0 {
				return d.isRetry()
			}
			return d.totalCount > 0 && (!isUnconfirmed || slices.Contains(d.used, entry.ID))
		})
	}
	if c.target != nil && (len(entries) < count || d.totalCount > 0) {
		entries = append(entries, c.listMemberEntries()...)
	}
	var chosen []routing.Entry
	countUses := func(id identity.ID) int {
		if id == d.responsive {
			return -1
		}
		useCount := len(slices.DeleteFunc(slices.Clone(d.used), func(used identity.ID) bool { return used != id }))
		if c.isOverdue(id) {
			useCount++
		}
		return useCount
	}
	slices.SortStableFunc(entries, func(a, b routing.Entry) int { return cmp.Compare(countUses(a.ID), countUses(b.ID)) })
	for _, entry := range entries {
		if len(chosen) < count && !slices.ContainsFunc(chosen, func(other routing.Entry) bool { return other.ID == entry.ID }) {
			chosen = append(chosen, entry)
		}
	}
	return chosen
}

// isOverdue reports whether id owes c the reply to a direct query. The ranker learns that only after exchangeTimeout.
func (c *Call) isOverdue(id identity.ID) bool {
	return slices.ContainsFunc(c.exchanges, func(x *exchange) bool { return x.receiver.ID == id && !x.hasVoted && !x.request.IsPending() })
}

// listMemberEntries ranks the members of the target that can lead a round. Only monitors have a path to those behind NAT.
func (c *Call) listMemberEntries() (entries []routing.Entry) {
	route := c.target.Route
	slots := route.Monitors
	if c.round > 0 || route.Frontends.Count() >= route.Config.Quorum() {
		slots |= route.Config.Reachable()
	}
	for _, slot := range c.collector.ranker.RankForwarders(route.Config, cmp.Or(slots, route.Config.AllSlots()), func(slot int) (penalty time.Duration) {
		if c.round%2 == 0 && !route.Monitors.Has(slot) && c.round > 0 {
			penalty = fanout.Penalty
		}
		if c.delegate.isRetry() {
			// Colluders have the best links, so a retry must not follow the distance alone.
			penalty += time.Duration(c.collector.env.Random().Int64N(int64(fanout.Penalty)))
		}
		return penalty
	}) {
		contact := route.Contact(slot)
		entries = append(entries, routing.Entry{Contact: contact, RTT: c.collector.router.EstimateRTT(contact)})
	}
	return entries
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
	c.AddCleanup(d.releaseCall)
}
