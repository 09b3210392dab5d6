package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
)

const (
	// The probabilities with which a member is assumed to vote in time. A call asks members
	// until they add up to more than a quorum.
	measuredConfidence   = 0.9
	unmeasuredConfidence = 0.8
	forwardedConfidence  = 0.72
	// firstRoundAttempts is the number of queries to one member in the first round. Later
	// rounds send one.
	firstRoundAttempts = 2
	// A later round starts with probeCount members, or with windowStep if at most probeCount votes
	// are missing. Each useful vote lets it ask windowStep more.
	probeCount = 3
	windowStep = 8
	// failureMemory is how long a failed round keeps other calls to that group from hedging.
	failureMemory = 30 * time.Second
	// maxDirectCopies is the largest set of reachable members that is never left to forwarders.
	maxDirectCopies = 4
	// reusePenalty makes a hedge prefer other members, and forwarders that have voted.
	reusePenalty = 150 * time.Millisecond
	// declinePenalty applies to a member whose answer was of no use.
	declinePenalty = time.Second
)

// policy holds what differs between the dispatch of reads and of writes.
type policy struct {
	// querySize is the approximate size of one query on the wire, and byteBudget limits their sum.
	querySize, byteBudget int
	// isBroadcast asks all members instead of a quorum and some spares.
	isBroadcast bool
	// savesUpload sends queries through forwarders even to members that have an address.
	savesUpload bool
	// fanout is the number of members for each forwarder.
	fanout int
	// After maxBackoffStep doublings, the delay between rounds doubles only in every third round.
	maxBackoffStep int
	// latency is the time that a member needs besides the round trip.
	latency time.Duration
}

// askMissingMembers keeps enough queries outstanding for a quorum, and schedules the next round
// when the current one cannot succeed. isWaiting tells that another step may yet decide the call.
func (c *call) askMissingMembers(isWaiting bool) {
	useful, quorum := c.operation.listUseful(c.target), c.target.config.Quorum()
	isSilent := c.isMostlySilent()
	if isSilent && c.delegation.delegates == 0 && !c.policy.isBroadcast {
		c.noteOverload()
	}
	pending, askable := c.classifyMembers(useful)
	c.creditProgress(useful.Count())
	isShort := (useful|pending).Count() <= quorum && useful.Count() < quorum
	if isShort && c.sentBytes > 0 && (c.fastestReply == 0 || c.congestionDelay > 0 && isSilent) {
		// If nobody answers, the cause is not the choice of members.
		c.window = min(c.window, probeCount)
	}
	if askable != 0 && c.window > 0 && (isShort || c.isRoundStart) && c.sentBytes < c.policy.byteBudget {
		if c.isRetryCharged() && !c.hasRetryBudget() {
			c.scheduleWake(c.startBackoff(c.round + 1))
			return
		}
		c.dispatch(c.chooseMembers(askable))
		pending, askable = c.classifyMembers(useful)
	}
	spareCount := (useful | pending).Count() - quorum
	switch {
	case pending == 0 && !isWaiting && c.sentBytes >= c.policy.byteBudget:
		c.abort("byte budget exhausted")
	case c.nextRoundAt == 0 && !isWaiting && (pending == 0 || spareCount < 0 && (askable == 0 || c.window <= 0)):
		c.nextRoundAt = c.startBackoff(min(c.round, max(c.policy.maxBackoffStep, c.round/3)))
	case pending != 0:
		c.scheduleWake(c.findDueTime(pending, spareCount))
	}
}

// creditProgress widens the window of a later round for each new useful vote, and refunds its query.
func (c *call) creditProgress(usefulCount int) {
	gainedCount := max(usefulCount-c.usefulCount, 0)
	c.usefulCount += gainedCount
	c.window += windowStep * gainedCount * min(c.round, 1)
	c.chargeRetries(-min(gainedCount, c.retryCount))
}

// resetWindow limits a new round to its probes.
func (c *call) resetWindow() {
	c.window, c.usefulCount = probeCount, c.target.Voted().Count()
	if c.target.config.Quorum()-c.usefulCount <= probeCount {
		c.window = windowStep
	}
}

// classifyMembers returns the members whose reply is not yet overdue, and those that may be asked.
func (c *call) classifyMembers(useful ring.Slots) (pending, askable ring.Slots) {
	now, attemptLimit := c.env.Now(), uint8(1)
	if c.round == 0 {
		attemptLimit = firstRoundAttempts
	}
	for slot := range (c.target.config.AllSlots() &^ useful).All() {
		switch member := &c.members[slot]; {
		case member.hasAnswered:
		case c.extendDueTime(member.dueAt) > now:
			pending = pending.With(slot)
		case member.roundAttemptCount < attemptLimit:
			askable = askable.With(slot)
		}
	}
	return pending, askable
}

// findDueTime returns the time at which spareCount of the pending members, or one, are overdue.
func (c *call) findDueTime(pending ring.Slots, spareCount int) time.Duration {
	dueTimes := make([]time.Duration, 0, ring.MaxGroupSize)
	for slot := range pending.All() {
		dueTimes = append(dueTimes, c.extendDueTime(c.members[slot].dueAt))
	}
	slices.Sort(dueTimes)
	return dueTimes[min(max(spareCount, 1), len(dueTimes))-1]
}

// chooseMembers returns the best of askable that are expected to form a quorum. Hedges are rare
// and decide the tail latency, so they go to as many members as the window allows.
func (c *call) chooseMembers(askable ring.Slots) (chosen []int) {
	t, voteCount := c.target, float64(c.target.config.Quorum()+1)
	ranked := c.router.rankMembers(t.route, askable, func(slot int) time.Duration {
		// A member that gave a useless answer is more likely to repeat it than a silent one.
		return time.Duration(c.members[slot].attemptCount)*reusePenalty + time.Duration(c.members[slot].answerCount)*declinePenalty
	})
	if c.sentBytes > 0 || c.round > 0 || c.policy.isBroadcast {
		return ranked[:min(len(ranked), c.window)]
	}
	for _, slot := range ranked {
		confidence := unmeasuredConfidence
		if !t.reachable.Has(slot) {
			confidence = forwardedConfidence
		} else if t.stats[slot].rttMillis != 0 {
			confidence = measuredConfidence
		}
		chosen = append(chosen, slot)
		if voteCount -= confidence / float64(1+t.stats[slot].failureCount); voteCount <= 0 {
			break
		}
	}
	return chosen
}

// dispatch sends the query to the chosen members, each directly or through one forwarder.
func (c *call) dispatch(chosen []int) {
	isRetry := c.sentBytes > 0
	var indirect ring.Slots
	for _, slot := range chosen {
		if !c.target.reachable.Has(slot) || c.policy.savesUpload && len(chosen) > maxDirectCopies {
			indirect = indirect.With(slot)
		}
	}
	c.isRoundStart = false
	c.chargeWindow(len(chosen), isRetry)
	if c.target.monitors == 0 {
		indirect = 0
	}
	assignments := c.assignForwarders(indirect)
	covered := indirect
	for _, a := range assignments {
		covered = covered.With(a.slot)
	}
	for _, slot := range chosen {
		if !covered.Has(slot) {
			assignments = append(assignments, assignment{slot: slot})
		}
	}
	if isRetry {
		c.trace.emit(TraceTimeout, identity.ID{}, "%d votes so far in round %d", c.target.Voted().Count(), c.round)
	}
	c.trace.emit(TraceQuery, identity.ID{}, "ask %d members, %d of them through forwarders", len(chosen), indirect.Count())
	for _, a := range assignments {
		c.send(a)
	}
}

// isRetryCharged reports whether the next queries need the retry budget. The hedges of the first
// round do not while other calls succeed, or else a burst of reads would exhaust the budget.
func (c *call) isRetryCharged() bool {
	return c.sentBytes > 0 && (c.round > 0 || !env.IsRecent(c.retryBudget.succeededAt, c.env.Now(), recentSuccessAge))
}

// chargeWindow accounts for asking memberCount members.
func (c *call) chargeWindow(memberCount int, isRetry bool) {
	c.window -= memberCount
	if c.isRetryCharged() {
		c.chargeRetries(memberCount)
	} else if !isRetry && env.IsRecent(c.target.failedAt, c.env.Now(), failureMemory) {
		c.window = 0
	}
}
