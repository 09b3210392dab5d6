package lookup

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/tracing"
)

// operation gives the votes of a call a meaning.
type operation interface {
	// acceptRoute runs before the call sends queries to a configuration. It may end the call.
	acceptRoute(target *routing.Route)
	// buildQuery returns the query for one member, which needsValue may ask for its record.
	buildQuery(header message.QueryHeader, needsValue bool) message.Query
	// addRecord receives the unverified record, or nil, that came with a reply.
	addRecord(from identity.ID, attachment *record.Record)
	// evaluate ends the call if the votes allow that. While it returns true, the call sends nothing.
	evaluate() (isSuspended bool)
	// listUseful returns the members of t that need not be asked again.
	listUseful(t *tally) ring.Slots
}

// policy holds what differs between the calls of reads and of writes.
type policy struct {
	// isBroadcast asks all members, through forwarders even if they have an address.
	isBroadcast bool
	// probeCount is the number of monitors among which a delegation looks for a near forwarder.
	probeCount int
	// After maxBackoffStep doublings, the delay between rounds doubles only in every third round.
	maxBackoffStep int
	// latency is the time that a member needs besides the round trip.
	latency time.Duration
}

type callState uint8

const (
	// callRouting lasts until the call has a target.
	callRouting callState = iota
	// callDelegating leaves the choice of members to a forwarder; see delegate.go.
	callDelegating
	// callDispatching names the members; see dispatch.go.
	callDispatching
	// callBackingOff waits for the next round.
	callBackingOff
	callDone
)

// call collects votes for one operation until that has a quorum or stops it. It is level-triggered:
// replies and timers add facts, and advance takes the next steps.
//
// A call works in rounds. When a round has nobody left to ask, the call backs off, and the next round
// probes a few missing members. It asks more only as those answer, so a call that cannot succeed stays cheap.
type call struct {
	client    *Client
	operation operation
	key       keyspace.Key
	policy    policy
	trace     tracing.Tracer
	// onHint, if set, receives the KeyHot replies.
	onHint func(from ring.Contact, hint *message.KeyHot, isDelegated bool)
	nonce  [8]byte
	// digest is that of the queries. It is set when the first one is built.
	digest ring.Hash

	state callState
	// backoffCount counts the rounds since one has gained a vote.
	round, backoffCount int
	tallies             []*tally
	// target is the tally whose members the call asks.
	target    *tally
	exchanges []*exchange
	hedger    *fanout.Hedger
	locator   locator
	// permits are those of the current round of a read.
	permits permits
	// fastestReply is the shortest time from a direct query to its vote, or zero. Faulty members cannot
	// delay it if an honest one was asked.
	fastestReply time.Duration
	// startedAt is when the call got its first target.
	startedAt, deadline time.Duration
	cancelBackoff       env.Cancel
	cleanups            []env.Cancel
}

// newCall returns a call that has not started. Its owner must stop it at deadline.
func (c *Client) newCall(operation operation, key keyspace.Key, deadline time.Duration) *call {
	created := &call{client: c, operation: operation, key: key, deadline: deadline, policy: readPolicy}
	created.hedger = fanout.NewHedger(c.env, c.transport, created.advance)
	binary.LittleEndian.PutUint64(created.nonce[:], c.env.Random().Uint64())
	return created
}

// start finds the route and sends the first queries, after the current callback. onSource may be nil.
func (c *call) start(onSource routing.SourceFunc) {
	options := routing.SearchOptions{Width: c.client.chooseSearchWidth(), OnSource: onSource, Trace: c.trace}
	c.addCleanup(c.client.router.Await(c.key, options, func(found *routing.Route) {
		c.startedAt = c.client.env.Now()
		c.setTarget(c.openTally(found))
		c.advance()
	}))
}

func (c *call) addCleanup(cancel env.Cancel) { c.cleanups = append(c.cleanups, cancel) }

func (c *call) isDone() bool { return c.state == callDone }

// stop ends the call. Queries in flight go on, because their replies update the ranking.
func (c *call) stop() {
	c.state = callDone
	c.permits.release(false)
	c.hedger.Stop()
	c.cancelBackoff.Stop()
	c.locator.cancelStep.Stop()
	for _, x := range c.exchanges {
		x.rateForwarder()
	}
	for _, cancel := range c.cleanups {
		cancel()
	}
	c.cleanups = nil
}

// failAtDeadline stops the call at its deadline, and then passes ErrUnavailable to onFailure.
func (c *call) failAtDeadline(onFailure func(error)) {
	c.addCleanup(c.client.env.After(c.deadline-c.client.env.Now(), func() {
		c.stop()
		onFailure(c.buildTimeoutError())
	}))
}

// succeed ends the call after a quorum in t.
func (c *call) succeed(t *tally) {
	t.route.NoteQuorum(c.client.env.Now())
	c.measureCollection(t)
	c.permits.release(true)
	c.stop()
}

// buildTimeoutError returns ErrUnavailable with the progress of the call.
func (c *call) buildTimeoutError() error {
	progress := "no route"
	if c.client.router.FindRoute(c.key) != nil {
		progress = "no query sent"
	}
	if t := c.target; t != nil {
		progress = fmt.Sprintf("%d usable votes in %s, quorum is %d", c.operation.listUseful(t).Count(), t.Config().Ref, t.Config().Quorum())
	}
	return fmt.Errorf("%w: key %.8s: timeout with %s", ErrUnavailable, c.key, progress)
}

func (c *call) advance() {
	if c.state == callRouting || c.isDone() {
		return
	}
	c.resolveVotes()
	if c.operation.evaluate() || c.isDone() {
		return
	}
	if c.reviewTarget(); c.isDone() {
		return
	}
	refusalCount := 0
	for _, x := range c.exchanges {
		if !x.request.IsPending() {
			x.rateForwarder()
		}
		if x.isRefused && x.isClosed {
			refusalCount++
		}
	}
	c.permits.reportRefusals(refusalCount)
	c.fetchConfiguration()
	useful := c.operation.listUseful(c.target)
	canSucceed := c.target.IsQuorum(useful | c.target.listUnanswered())
	if canSucceed && c.state == callDelegating {
		c.delegate(useful)
	} else if canSucceed {
		c.dispatch(useful)
	}
	// A request for a proof delays the next round only if an honest member has voted elsewhere.
	isLocating := c.locator.fetch.IsPending() && len(c.locator.unresolved) > c.target.Config().FaultLimit()
	isWaiting := canSucceed && slices.ContainsFunc(c.exchanges, func(x *exchange) bool { return x.request.IsPending() })
	if c.state != callBackingOff && !isLocating && !isWaiting {
		c.startBackoff()
	}
}

// noteFailure makes the next reads of the range start with probes.
func (c *call) noteFailure() {
	if !c.policy.isBroadcast {
		c.client.openRange(c.target.route).failedAt = c.client.env.Now()
	}
}

func (c *call) startBackoff() {
	c.noteFailure()
	delay := fanout.ComputeBackoff(c.client.env, min(c.backoffCount, max(c.policy.maxBackoffStep, c.backoffCount/3)))
	c.backoffCount++
	// Under load, the calls that members refuse first wait longest.
	delay += overload.ExtendTimeout(c.client.transport, 0, overload.Reply) * time.Duration(c.getLevel()/levelStep)
	// Naming the members would cost busy forwarders more. Some rounds do, in case that all refusals are false.
	d := c.summarizeDelegation()
	delegatesAgain := c.state == callDelegating && d.refusalCount > d.delegateCount && c.round%4 != 3
	minWindow := 0
	if c.isNewWrite() && slices.ContainsFunc(c.exchanges, func(x *exchange) bool { return x.isRefused }) {
		// Small probes would pass admission, and leave the record on a few members.
		minWindow = forwarderFanout
	}
	c.scheduleRound(delay, func() {
		if c.startRound(minWindow); delegatesAgain && !c.isDone() {
			c.state = callDelegating
		}
		c.advance()
	})
}

// scheduleRound backs off, and runs startRound after delay. A read frees its permits meanwhile, so a
// retry competes with new reads instead of adding to them.
func (c *call) scheduleRound(delay time.Duration, startRound func()) {
	c.permits.reportCongestion()
	c.permits.release(false)
	c.state, c.cancelBackoff = callBackingOff, c.client.env.After(delay, func() {
		if c.permits == (permits{}) {
			startRound()
			return
		}
		c.cancelBackoff = func() { c.permits.release(false) }
		c.client.acquirePermits(&c.permits, c.key, c.deadline, func() {
			c.cancelBackoff = nil
			startRound()
		})
	})
}

// setState leaves the current state, and with it a backoff.
func (c *call) setState(state callState) {
	c.cancelBackoff.Stop()
	c.state = state
}
