package collection

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// roundTimeout is how long a delegation waits for a result, besides the round trip to its entry and the hold.
	roundTimeout = 500 * time.Millisecond
	// assumedHold applies until two entries have named theirs.
	assumedHold = 250 * time.Millisecond
	// silenceTimeout replaces both while no entry has answered, because the cause may be a queue.
	silenceTimeout = 1200 * time.Millisecond
	// maxReplacements limits the entries that a delegation adds for silent ones and former members.
	maxReplacements = 4
	// levelStep is what each further attempt subtracts from the level of a read, so it looks for a short queue first.
	levelStep = 48
	// A retry after invalid votes asks for forgerMargin more than it needs, because further members may forge theirs.
	forgerMargin = 2
	// maxResults limits the results that one entry may present: one without a quorum from its leader, and two of its own.
	maxResults = 3
)

// delegation is one message.SharedRead: it asks a few entries for the votes on the keys of some calls.
type delegation struct {
	collector *Collector
	calls     []*Call
	request   message.SharedRead
	reader    *voteauth.Reader
	entries   []*entryExchange
	// width is the number of entries that should work for the read. With leadsItself, each starts a round.
	width               int
	leadsItself, isBusy bool
	// askedAt is when the latest entry was asked.
	askedAt time.Duration
	// slack is added to each timeout, for queues that the load signal cannot show before a first contact.
	slack   time.Duration
	cancels []env.Cancel

	hedger *fanout.Hedger
	// supplyWait is for the latest requests for the route and the records.
	resultWait, supplyWait *fanout.Request
	// verified holds the voters of the best result, in verifiedRef.
	verified    ring.Slots
	verifiedRef ring.Ref
	// openCallCount is the number of calls that have not ended.
	openCallCount int
	// hasEnded says that no further result is expected. One that arrives still counts.
	hasEnded bool
	onEnded  func()
}

// entryExchange is the request to one entry and its replies.
type entryExchange struct {
	routing.Entry
	ackWait *fanout.Request
	// answeredAt is the time of the first reply, or zero.
	sentAt, answeredAt time.Duration
	// ref is the configuration that the entry has named, if isMember is set.
	ref ring.Ref
	// unverified is a result whose configuration is not known yet, or nil.
	unverified                         *message.ReadResult
	ackCount, resultCount, supplyCount int
	// hold, roundTime and hasNewer are as in message.ReadAck.
	hold, roundTime    time.Duration
	isMember, hasNewer bool
	// isForged says that a result had more invalid votes than faulty members can cause.
	hasDelivered, hasInvalidVotes, isForged bool
	// hasWithheld says that the entry has not supplied the route in time.
	hasWithheld bool
	// isClosed says that the entry will send no further result, and isRefused that overload is the reason.
	isClosed, isRefused, isDisclosed bool
}

// isWorking reports whether e has accepted the read, or may still do so in time.
func (e *entryExchange) isWorking() bool { return e.isMember || e.ackWait.IsPending() }

// startDelegation sends one read for calls, which are all in the state of the first. The challenge is drawn here,
// after each of them began.
func (c *Collector) startDelegation(calls []*Call, isBusy bool, onEnded func()) {
	d := &delegation{collector: c, calls: calls, reader: voteauth.NewReader(c.networkID, c.env.Random()), isBusy: isBusy, openCallCount: len(calls), onEnded: onEnded}
	d.hedger = fanout.NewHedger(c.env, c.transport, d.advance)
	d.slack = c.estimateSlack()
	d.buildRequest()
	// An entry that has answered, but not delivered, may have chosen a faulty leader. A busy group cannot afford further rounds.
	first, previous := calls[0], calls[0].delegate.latest
	d.leadsItself = d.request.VoteCount > 0 || previous != nil && previous.isAnswered() && previous.countRefusals() == 0 &&
		(previous.estimateHold() == 0 || previous.hasForgedLeader())
	d.width = first.countEntries(isBusy, d.leadsItself)
	if d.request.VoteCount > maxLostVotes {
		// So many votes are missing that the members are the likely cause.
		d.width = 1
	}
	entries := first.chooseEntries(d.width, isBusy)
	for _, call := range calls {
		call.noteAttempt(d)
	}
	d.addEntries(entries)
}

func (d *delegation) buildRequest() {
	first, m := d.calls[0], &d.request
	m.Challenge, m.IsFallback = d.reader.Challenge, true
	m.ShedLevel = uint8(max(overload.MaxLevel-first.delegate.totalCount*levelStep, 0))
	m.NeedsNoQuorum = first.NeedsNoQuorum && first.delegate.totalCount == 0
	skipped, useful := ^ring.Slots(0), ^ring.Slots(0)
	for _, call := range d.calls {
		query := call.buildRead()
		m.Keys, m.Known = append(m.Keys, call.Key), append(m.Known, query.Known)
		m.ReadTerms, m.IsFallback = getTerms(query), m.IsFallback && query.IsFallback
		if t := call.target; t != nil && first.target != nil && t.Route == first.target.Route {
			skipped, useful = skipped&(^t.listUnanswered()|t.suspected), useful&t.SelectCountable(call.operation.ListUseful(t))
		} else {
			skipped, useful = 0, 0
		}
	}
	if first.target == nil {
		return
	}
	config := first.target.Config()
	m.Ref, skipped = config.Ref, skipped&config.AllSlots()
	voteCount := config.Quorum() - useful.Count()
	switch {
	case voteCount <= 0:
		// The record of the useful votes is missing, so all others must vote.
		voteCount = config.Quorum()
	case first.target.suspected != 0:
		voteCount = max(min(voteCount+forgerMargin, config.Size()-skipped.Count()), voteCount)
	}
	if first.sendsProbes() {
		m.Skipped = config.AllSlots() &^ first.chooseProbedMembers(config.AllSlots()&^skipped)
		m.VoteCount = uint8(min(voteCount, config.Size()-m.Skipped.Count()))
	} else if first.target.IncludesHonestMember(useful) {
		m.Skipped, m.VoteCount = skipped, uint8(voteCount)
	}
}

// addEntries sends the read to further entries. They relay it to the same leader as the others, so they cause no further round.
func (d *delegation) addEntries(entries []routing.Entry) {
	c, isAnswered, firstIndex := d.collector, d.isAnswered(), len(d.entries)
	queueDelay := c.transport.GetQueueDelay()
	for _, entry := range entries {
		if !slices.ContainsFunc(d.entries, func(e *entryExchange) bool { return e.ID == entry.ID }) {
			d.entries = append(d.entries, &entryExchange{Entry: entry, sentAt: c.env.Now() + queueDelay})
		}
	}
	if len(d.entries) == firstIndex && firstIndex > 0 {
		return
	}
	d.request.Entries = nil
	for index, e := range d.entries {
		// A silent entry may only be far away, and be leading already.
		isCandidate := index >= firstIndex || e.isWorking() && !e.hasInvalidVotes && !e.hasWithheld || e.answeredAt == 0 && d.width > 1
		if isCandidate && !d.leadsItself && len(d.request.Entries) < message.MaxReadEntries {
			d.request.Entries = append(d.request.Entries, message.ShortenID(e.ID))
		}
	}
	for _, e := range d.entries[firstIndex:] {
		for _, call := range d.calls {
			call.delegate.used = append(call.delegate.used, e.ID)
			call.Trace.Emit(tracing.Query, e.ID, "collect a quorum of votes")
		}
		timeout, suppliesRoute := d.estimateReplyTime(e), d.isSingleWithoutRoute()
		if firstIndex > 0 && !isAnswered || suppliesRoute {
			// The entry may be far away, and a large first reply waits for a challenge.
			timeout += timeout - queueDelay
		}
		e.ackWait = d.hedger.Add(timeout)
		c.ranker.AddBacklog(e.ID, ring.MaxGroupSize)
		d.askEntry(e, d.width == 1 && d.mayRequestRecords())
		if suppliesRoute {
			e.supplyCount, d.supplyWait = 1, d.hedger.Add(timeout)
			d.requestRoute(e, nil)
		}
	}
	d.askedAt = c.env.Now() + queueDelay
	d.restartResultWait()
}

// isSingleWithoutRoute reports whether d is typical of a login: each entry gets one datagram that asks for everything.
func (d *delegation) isSingleWithoutRoute() bool {
	return d.width == 1 && d.collector.router.FindRoute(d.request.Keys[0]) == nil
}

func (d *delegation) askEntry(e *entryExchange, needsValues bool) {
	request := d.request
	request.NeedsValues, request.Entries = needsValues, d.listCandidates(e)
	options := rpc.CallOptions{Timeout: exchangeTimeout, Once: true, Stream: true}
	d.cancels = append(d.cancels, d.collector.transport.Call(e.Contact, &request, options, func(reply message.Message, _ error) {
		d.handleReply(e, reply)
	}))
}

// estimateReplyTime returns the time after which an immediate reply of e is overdue.
func (d *delegation) estimateReplyTime(e *entryExchange) time.Duration {
	rtt := e.RTT + rpc.TimeoutMargin
	if e.answeredAt != 0 {
		// A faulty entry can delay its first reply.
		rtt = e.answeredAt - e.sentAt
		rtt = min(rtt, 2*max(d.findFastestReply(), e.RTT))
	}
	return rpc.AddTimeoutMargin(min(rtt, overload.MaxQueueDelay)) + d.collector.transport.GetQueueDelay() + d.slack
}

// findFastestReply returns the shortest time to the first reply of an entry, or zero.
func (d *delegation) findFastestReply() (fastest time.Duration) {
	for _, e := range d.entries {
		if e.answeredAt != 0 {
			fastest = min(cmp.Or(fastest, e.answeredAt-e.sentAt), e.answeredAt-e.sentAt)
		}
	}
	return fastest
}

// restartResultWait bases the timeout on the replies so far. If even the nearest entry is slow, so are the members.
func (d *delegation) restartResultWait() {
	c, timeout, rtt := d.collector, silenceTimeout+d.slack, min(d.findFastestReply(), overload.MaxQueueDelay)
	if rtt != 0 {
		timeout = max(roundTimeout, rpc.AddTimeoutMargin(d.estimateRoundTime())) + d.estimateHold()*3/2 + d.slack
	}
	timeout = rpc.AddTimeoutMargin(rtt) + max(timeout, 3*rtt) + fanout.ComputeLoadExtension(c.transport)
	if d.resultWait != nil {
		d.resultWait.End()
	}
	d.resultWait = d.hedger.Add(d.askedAt + timeout - c.env.Now())
}

// estimateRoundTime returns the lower median of the round times that the entries have named.
func (d *delegation) estimateRoundTime() time.Duration {
	var times []time.Duration
	for _, e := range d.entries {
		if e.roundTime > 0 {
			times = append(times, e.roundTime)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// estimateHold returns the upper median of the holds that the entries have named.
func (d *delegation) estimateHold() time.Duration {
	if d.leadsItself {
		// Only a faulty entry would hold such a read.
		return 0
	}
	var holds []time.Duration
	for _, e := range d.entries {
		if e.isMember {
			holds = append(holds, e.hold)
		}
	}
	if len(holds) < min(d.width, 2) {
		holds = append(holds, assumedHold)
	}
	slices.Sort(holds)
	return holds[len(holds)/2]
}

func (d *delegation) handleReply(e *entryExchange, reply message.Message) {
	isFirst := e.answeredAt == 0 && reply != nil
	if isFirst {
		e.answeredAt = d.collector.env.Now()
		// The time in the upload queue was an estimate.
		e.sentAt = min(e.sentAt, e.answeredAt-time.Millisecond)
	}
	switch reply := reply.(type) {
	case *message.ReadAck:
		d.handleAck(e, reply)
	case *message.ReadResult:
		if e.resultCount++; e.resultCount <= maxResults && !e.isClosed {
			e.unverified, e.ref, e.isMember = reply, reply.Ref, true
		}
	case *message.KeyHot:
		// The entry counts as working until ackWait ends, which gives the aggregators a head start over the next ones.
		if call := d.calls[0]; !e.isRefused && len(d.calls) == 1 && call.OnHint != nil && !call.IsDone() {
			e.isRefused = true
			call.OnHint(e.Contact, reply, true)
		}
	case *message.Busy:
		e.isRefused, e.isClosed = !e.isMember, e.isClosed || !e.isMember
	default:
		e.isClosed = true
	}
	if e.isClosed || e.isMember {
		e.ackWait.End()
	}
	if isFirst && !d.hasEnded {
		d.restartResultWait()
	}
	d.advance()
}

func (d *delegation) handleAck(e *entryExchange, ack *message.ReadAck) {
	// Each acknowledgement can cost the verification of its records.
	if e.ackCount++; e.ackCount > 1+e.supplyCount {
		return
	}
	if e.ackCount == 1 {
		d.collector.ranker.AddOutcome(e.ID, ack.IsMember)
	}
	if !ack.IsMember {
		e.isClosed = true
		for _, call := range d.listOpenCalls() {
			call.locator.addUnresolved(e.Contact, message.Vote{})
		}
		return
	}
	if !e.isMember {
		e.ref, e.isMember, e.hold = ack.Ref, true, min(time.Duration(ack.HoldMillis)*time.Millisecond, message.MaxHold)
		e.roundTime = min(time.Duration(ack.RoundMillis)*time.Millisecond, message.MaxRoundTime)
	}
	e.hasNewer = ack.HasNewer && len(ack.Records) == 0
	d.addRecords(e, ack)
}

func (d *delegation) listOpenCalls() []*Call {
	return slices.DeleteFunc(slices.Clone(d.calls), (*Call).IsDone)
}

// isAnswered reports whether an entry has accepted the read.
func (d *delegation) isAnswered() bool {
	return slices.ContainsFunc(d.entries, func(e *entryExchange) bool { return e.isMember })
}

func (d *delegation) hasResult() bool {
	return slices.ContainsFunc(d.entries, func(e *entryExchange) bool { return e.resultCount > 0 && !e.hasInvalidVotes })
}

func (d *delegation) countRefusals() (refusalCount int) {
	for _, e := range d.entries {
		if e.isRefused {
			refusalCount++
		}
	}
	return refusalCount
}

// advance counts new votes, requests what they need, and lets the calls take their next steps.
func (d *delegation) advance() {
	if d.openCallCount == 0 {
		return
	}
	for _, e := range d.entries {
		d.verifyResult(e)
	}
	d.requestSupplies()
	for _, call := range d.listOpenCalls() {
		call.adoptFirstRoute()
	}
	if !d.hasEnded && !d.hasRoundEnded() && !d.hasForgedLeader() {
		d.replaceEntries()
	}
	if !d.hasEnded && d.isOver() {
		d.end()
	}
	if d.hasEnded && !slices.ContainsFunc(d.entries, func(e *entryExchange) bool { return !e.isClosed && e.isWorking() }) {
		// The entries should learn of a forger before the retry reaches them.
		d.disclose()
	}
	for _, call := range d.listOpenCalls() {
		call.Advance()
	}
}

// replaceEntries keeps width entries working. A refusal shows an overload, which further requests would prolong.
func (d *delegation) replaceEntries() {
	missingCount, mayBeDistant := d.width, d.width > 2
	if d.isAnswered() && d.findLowestHold() > 0 {
		missingCount = min(d.width, message.MaxPooledEntries)
	}
	for _, e := range d.entries {
		switch {
		case e.hasWithheld && (!d.isHeld() || d.isSingleWithoutRoute()):
		case e.isWorking() || e.isRefused:
			missingCount--
		case mayBeDistant && e.answeredAt == 0 && !d.isKnownStranger(e):
			// One silent entry is more likely to be far away than dead.
			missingCount, mayBeDistant = missingCount-1, false
		}
	}
	limit := min(maxReplacements, 2*d.width)
	switch {
	case d.collector.isCongested():
		limit = 0
	case d.leadsItself || d.calls[0].round > 0:
		limit = 1
	case missingCount > 0 && d.isSingleWithoutRoute():
		// A quarter of the entries fail, so single replacements would decide the p99 of a login.
		missingCount, limit = 2, maxReplacements
	}
	missingCount = min(missingCount, d.width+limit-len(d.entries))
	calls := d.listOpenCalls()
	if missingCount <= 0 || len(calls) == 0 || d.countRefusals() > 1 || d.leadsItself && d.isAnswered() {
		return
	}
	mayBeChance := len(d.entries) == 1 && d.isSingleWithoutRoute()
	if !mayBeChance && !d.isAnswered() && !slices.ContainsFunc(d.entries, (*entryExchange).isWorking) && d.countRefusals() == 0 {
		calls[0].suspectRoute()
	}
	d.addEntries(calls[0].chooseEntries(missingCount, d.isBusy))
}

// isKnownStranger reports whether e is missing from the configuration that the other entries have named.
func (d *delegation) isKnownStranger(e *entryExchange) bool {
	route := d.collector.router.FindRoute(d.request.Keys[0])
	return route != nil && d.isAnswered() && route.Config.FindSlot(e.ID) < 0
}

// isOver reports whether to expect no further result.
func (d *delegation) isOver() bool {
	if d.hasRoundEnded() || d.hasForgedLeader() || !d.resultWait.IsPending() && !d.supplyWait.IsPending() {
		return true
	}
	isSlowNetworkPossible := d.findFastestReply() == 0 && d.width > 1 && !d.hasNewRoute()
	return !slices.ContainsFunc(d.entries, func(e *entryExchange) bool {
		return !e.isClosed && (e.isWorking() || isSlowNetworkPossible) && (e.resultCount == 0 || e.unverified != nil || d.width > 1)
	})
}

// hasNewRoute reports whether the client has learned another configuration since the request.
func (d *delegation) hasNewRoute() bool {
	route := d.collector.router.FindRoute(d.request.Keys[0])
	return route != nil && route.Config.Ref != d.request.Ref
}

// end lets the calls start another delegation.
func (d *delegation) end() {
	c, isTimedOut := d.collector, !d.resultWait.IsPending()
	d.hasEnded = true
	d.measureAckDelay()
	for _, e := range d.entries {
		c.ranker.AddBacklog(e.ID, -ring.MaxGroupSize)
		if e.answeredAt == 0 && !e.ackWait.IsPending() {
			c.ranker.AddOutcome(e.ID, false)
		}
		if e.hasDelivered || isTimedOut && e.resultCount == 0 && e.isMember || e.hasInvalidVotes {
			c.ranker.AddForwardingOutcome(e.ID, e.hasDelivered)
		}
	}
	d.onEnded()
}

// measureAckDelay updates Collector.ackDelay from the most punctual entry, which faulty ones cannot delay.
func (d *delegation) measureAckDelay() {
	c, delay := d.collector, maxAckDelay
	for _, e := range d.entries {
		if e.answeredAt != 0 {
			delay = min(delay, max(e.answeredAt-e.sentAt-rpc.AddTimeoutMargin(e.RTT), 0))
		}
	}
	switch {
	case d.findFastestReply() != 0:
		c.ackDelay = (c.ackDelay + 3*delay) / 4
	case d.width > 1 && !d.resultWait.IsPending():
		c.ackDelay = min(2*c.ackDelay+congestedAckDelay, maxAckDelay)
	}
	c.ackMeasuredAt = c.env.Now()
}

// releaseCall runs when one of the calls has ended. After the last one, the secret of the challenge protects nothing.
func (d *delegation) releaseCall() {
	if d.openCallCount--; d.openCallCount > 0 {
		return
	}
	if !d.hasEnded {
		d.end()
	}
	d.hedger.Stop()
	for _, cancel := range d.cancels {
		cancel()
	}
	d.disclose()
}
