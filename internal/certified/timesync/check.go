package timesync

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/rpc"
)

const (
	// spareWitnessCount is the number of witnesses that are asked at first, beyond the margin.
	spareWitnessCount = 3
	// minCheckInterval makes the reads of a burst share their checks.
	minCheckInterval = 40 * time.Millisecond
	// assumedReplyTime is that of an unmeasured witness. Most are behind a relay.
	assumedReplyTime = 2 * rpc.AssumedRTT
)

// Check is one round of questions to the witnesses. It protects a reader whose clocks have all
// stopped for a while, so that its own bounds are too low.
type Check struct {
	service *Service
	dueAt   time.Duration
	// hasStarted is set before the nonce is drawn. No read may join after that.
	hasStarted bool
	// witnessKey is that of the witnessSet which c asks.
	witnessKey  keyspace.Key
	request     *message.ClockRequest
	margin      int
	unasked     []*witness
	queries     []*witnessQuery
	waiters     []*checkWaiter
	cancelTimer env.Cancel
}

type witnessQuery struct {
	witness *witness
	dueAt   time.Duration
	// reply is nil until a valid one has arrived.
	reply    *message.ClockReply
	hasEnded bool
}

type checkWaiter struct {
	origin    timebound.OriginID
	expiresAt time.Duration
	onDone    func(isConfirmed bool)
}

func (w *checkWaiter) isConfirmedBy(reply *message.ClockReply) bool {
	bounds, _ := reply.Reading.Find(w.origin)
	return bounds.Latest < w.expiresAt
}

// StartCheck returns a Check whose nonce is drawn after this call.
func (s *Service) StartCheck() *Check {
	previous, now := s.latestCheck, s.env.Now()
	if previous != nil && !previous.hasStarted {
		return previous
	}
	// Without witnesses, no balance reaches this margin.
	c := &Check{service: s, dueAt: now, margin: 1}
	if previous != nil {
		c.dueAt = max(now, previous.dueAt+minCheckInterval)
	}
	s.latestCheck = c
	s.env.After(c.dueAt-now, c.start)
	return c
}

func (c *Check) start() {
	c.service.resolveWitnesses(c.sendFirstQueries)
	c.witnessKey = c.service.witnesses.key
}

// FollowWitnesses starts c again if ReplaceWitnesses has chosen another group since.
func (c *Check) FollowWitnesses() {
	if c.witnessKey != c.service.witnesses.key {
		c.start()
	}
}

// AwaitVerdict tells onDone, possibly at once, whether the witnesses confirm that origin was younger
// than expiresAt when c started.
func (c *Check) AwaitVerdict(origin timebound.OriginID, expiresAt time.Duration, onDone func(isConfirmed bool)) {
	c.waiters = append(c.waiters, &checkWaiter{origin, expiresAt, onDone})
	c.reviewWaiters()
}

func (c *Check) sendFirstQueries(isResolved bool) {
	s := c.service
	if c.hasStarted = true; isResolved {
		// The confirmations of two groups must not add up.
		c.request, c.queries = &message.ClockRequest{Nonce: s.drawNonce()}, nil
		c.margin, c.unasked = s.witnesses.getMargin(), s.witnesses.rankWitnesses()
		if count := len(c.unasked); count > 0 && c.unasked[max(0, count-c.margin)].penalty > 0 {
			s.refreshWitnessRoute()
		}
		// Unmeasured witnesses rank first, and are asked in addition.
		unmeasuredCount := slices.IndexFunc(c.unasked, func(w *witness) bool { return w.replyTime != 0 || w.penalty != 0 })
		if unmeasuredCount < 0 {
			unmeasuredCount = len(c.unasked)
		}
		c.askWitnesses(unmeasuredCount + c.margin)
	}
	c.reviewWaiters()
}

// askWitnesses asks count witnesses, and the spare ones unless the processor is busy.
func (c *Check) askWitnesses(count int) {
	if c.service.transport.GetRetryDelay() == 0 {
		count += spareWitnessCount
	}
	for ; count > 0 && len(c.unasked) > 0; count-- {
		c.askWitness(c.unasked[0])
		c.unasked = c.unasked[1:]
	}
}

func (c *Check) askWitness(w *witness) {
	s, sentAt := c.service, c.service.env.Now()
	// The measured reply time includes any overload.
	query := &witnessQuery{witness: w, dueAt: sentAt + rpc.AddTimeoutMargin(cmp.Or(w.replyTime, assumedReplyTime))}
	c.queries = append(c.queries, query)
	// If all witnesses fail, they are probably overloaded, and retransmissions would keep them so.
	rpc.Call(s.transport, w.contact, c.request, rpc.CallOptions{Timeout: callTimeout, Once: w.penalty > 0}, func(reply *message.ClockReply, err error) {
		if query.hasEnded = true; err == nil && reply.Nonce == c.request.Nonce {
			query.reply = reply
			w.addReplyTime(s.env.Now() - sentAt)
		} else {
			w.penalty++
		}
		c.reviewWaiters()
	})
}

// countVotes returns the confirmations of w minus the objections.
func (c *Check) countVotes(w *checkWaiter) (balance int) {
	for _, query := range c.queries {
		switch {
		case query.reply == nil:
		case w.isConfirmedBy(query.reply):
			balance++
		default:
			balance--
		}
	}
	return balance
}

// countPending returns the number of unanswered queries, that of those which are not overdue, and the
// time until one of the latter may be.
func (c *Check) countPending() (pendingCount, timelyCount int, minWait time.Duration) {
	for _, query := range c.queries {
		if query.hasEnded {
			continue
		}
		pendingCount++
		if wait := overload.ComputeRetryWait(c.service.transport, query.dueAt-c.service.env.Now()); wait > 0 {
			timelyCount, minWait = timelyCount+1, min(cmp.Or(minWait, wait), wait)
		}
	}
	return pendingCount, timelyCount, minWait
}

// reviewWaiters passes the verdicts that the replies allow, and asks as many witnesses as the others need.
func (c *Check) reviewWaiters() {
	if !c.hasStarted || len(c.waiters) == 0 {
		return
	}
	pendingCount, timelyCount, _ := c.countPending()
	var verdicts []func()
	missingCount := 0
	c.waiters = slices.DeleteFunc(c.waiters, func(w *checkWaiter) bool {
		balance := c.countVotes(w)
		isConfirmed := balance >= c.margin
		if !isConfirmed && balance+pendingCount+len(c.unasked) >= c.margin {
			missingCount = max(missingCount, c.margin-balance-timelyCount)
			return false
		}
		if isConfirmed {
			c.reviewWitnesses(w)
		}
		verdicts = append(verdicts, func() { w.onDone(isConfirmed) })
		return true
	})
	if missingCount > 0 {
		c.askWitnesses(missingCount)
	}
	c.cancelTimer.Stop()
	if _, _, minWait := c.countPending(); len(c.waiters) > 0 && minWait != 0 {
		c.cancelTimer = c.service.env.After(minWait, c.reviewWaiters)
	}
	for _, passVerdict := range verdicts {
		passVerdict()
	}
}

// reviewWitnesses lowers the rank of the witnesses that were outvoted on confirmed. If enough of them
// know an origin that the local process lacks, it obtains that origin before certificates use it.
func (c *Check) reviewWitnesses(confirmed *checkWaiter) {
	var readings []timebound.Reading
	for _, query := range c.queries {
		switch {
		case query.reply == nil:
		case confirmed.isConfirmedBy(query.reply):
			query.witness.penalty = 0
			readings = append(readings, query.reply.Reading)
		default:
			query.witness.penalty++
		}
	}
	if c.service.isPeer {
		return
	}
	for _, common := range timebound.Combine(readings, c.margin) {
		own, _ := c.service.Clock.Read().Find(common.Origin)
		if common.Latest < getOriginInterval(c.service.network) && own.Latest >= timebound.Unbounded {
			c.service.SuggestSurvey()
		}
	}
}
