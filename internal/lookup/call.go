package lookup

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// operation is a read or a write batch: the part of a call that gives votes a meaning.
type operation interface {
	// awaitTurn runs onReady, at once or later, when the call may send its first queries.
	awaitTurn(target *route, onReady func())
	// acceptRoute runs before the call sends queries to a configuration. It may end the call.
	acceptRoute(target *route)
	// buildQuery returns the query for one member, whose reply is overdue at dueAt.
	buildQuery(header message.QueryHeader, dueAt time.Duration) message.Query
	// addRecord receives the unverified record, or nil, that came with a reply to query.
	addRecord(from identity.ID, query message.Query, attachment *record.Record)
	// evaluate ends the call if the votes allow that. Otherwise it returns the time until which
	// the operation waits for a step of its own, which is in the past if there is none.
	evaluate() (dueAt time.Duration)
	// listUseful returns the members of t that need not be asked again.
	listUseful(t *tally) ring.Slots
	// fail reports that the call ended without a decision.
	fail(err error)
}

// call collects votes for one operation until that has a quorum. It is level-triggered: replies
// and timers add facts, and advance takes the next steps.
//
// A call works in rounds. Within a round it replaces overdue members by others. When nobody is
// left to ask, it backs off and then probes a few members whose vote is missing or of no use. It
// asks more only as those answer, so a call that cannot succeed stays cheap.
type call struct {
	*Client
	operation operation
	key       keyspace.Key
	trace     tracer
	// onSource, if set, is the searchOptions.onSource of the search for the first route.
	onSource sourceFunc
	policy   policy
	nonce    [8]byte
	// shedLevel is random, so that all overloaded members drop the same calls.
	shedLevel uint8
	// digest is that of the queries. It is set when the first one is built.
	digest ring.Hash

	tallies []*tally
	// target is the tally whose members the call asks, and members their state, by slot.
	target     *tally
	members    []memberState
	delegation delegation
	locator    locator

	startedAt, nextRoundAt time.Duration
	round, sentBytes       int
	// fastestReply is the shortest time from a query to the vote of its receiver, or zero.
	fastestReply time.Duration
	// window is the number of members that the call may still ask in this round. It grows when
	// the useful votes of target exceed usefulCount.
	window, usefulCount int
	// retryCount is what the call has taken from the retry budget.
	retryCount int
	// congestionDelay extends all timeouts once the call has seen a sign of an overload.
	congestionDelay time.Duration
	// isStalled is set once a read has backed off or found most members silent.
	isStalled bool
	// isRoundStart makes the call ask members even if enough queries are outstanding.
	isRoundStart bool

	wakeAt     time.Duration
	cancelWake env.Cancel
	cleanups   []env.Cancel
	isDone     bool
}

// memberState is what one call has asked of one member of its target.
type memberState struct {
	// dueAt is when the outstanding query becomes overdue. It is in the past if there is none.
	dueAt time.Duration
	// attemptCount counts the queries since the latest answer, and roundAttemptCount all queries
	// of the current round.
	attemptCount, roundAttemptCount uint8
	// forwardCount counts the queries that the member was asked to forward, unless it delivered.
	forwardCount uint8
	// hasAnswered covers the current round, and answerCount all rounds.
	hasAnswered bool
	answerCount uint8
}

// start runs the call once gate admits weight and a route is known.
func (c *call) start(gate *semaphore, weight int) {
	binary.LittleEndian.PutUint64(c.nonce[:], c.env.Random().Uint64())
	c.shedLevel = c.nonce[0] % (message.MaxShedLevel + 1)
	c.acquire(gate, weight, c.findRoute)
}

// startUnqueued runs a call that its caller has admitted.
func (c *call) startUnqueued() { c.start(&semaphore{env: c.env, capacity: 1}, 1) }

// acquire runs onGranted once gate admits weight, which the call then holds until it ends.
func (c *call) acquire(gate *semaphore, weight int, onGranted func()) {
	release := gate.acquire(weight, onGranted)
	if release == nil {
		c.addCleanup(c.env.After(0, func() { c.abort(fmt.Sprintf("%d operations are already waiting", maxWaitingCalls)) }))
		return
	}
	c.addCleanup(release)
}

func (c *call) addCleanup(cancel env.Cancel) { c.cleanups = append(c.cleanups, cancel) }

// hasBegun reports whether the call may have sent a query.
func (c *call) hasBegun() bool { return c.target != nil || c.delegation.early != nil }

func (c *call) findRoute() {
	begin := func(found *route) {
		c.operation.awaitTurn(found, func() {
			// An earlier call may have found a newer route.
			c.startedAt = c.env.Now()
			c.setTarget(c.addTally(cmp.Or(c.router.findRoute(c.key), found)))
			c.advance()
		})
	}
	if cached := c.router.findRoute(c.key); cached != nil {
		begin(cached)
	} else {
		c.addCleanup(c.awaitRoute(c.key, searchOptions{trace: c.trace, onSource: c.onSource}, begin))
	}
}

// stop ends the call. Queries in flight go on, because their replies update the statistics.
func (c *call) stop() {
	c.isDone = true
	c.cancelWake.Stop()
	for _, cancel := range c.cleanups {
		cancel()
	}
	c.cleanups = nil
}

// succeed ends the call after a quorum in t.
func (c *call) succeed(t *tally) {
	now := c.env.Now()
	t.confirmedAt, t.succeededAt, t.failedAt, c.retryBudget.succeededAt = now, now, 0, now
	c.retryBudget.charge(now, -c.retryCount-successBonus)
	c.stop()
}

// chargeRetries takes queryCount queries from the client's retry budget. A negative count is a refund.
func (c *call) chargeRetries(queryCount int) {
	c.retryCount += queryCount
	c.retryBudget.charge(c.env.Now(), queryCount)
}

// abort ends the call with ErrUnavailable.
func (c *call) abort(reason string) {
	c.stop()
	c.operation.fail(c.buildError(reason))
}

// buildError returns ErrUnavailable with reason and the progress of the call.
func (c *call) buildError(reason string) error {
	progress := "no route"
	if c.router.findRoute(c.key) != nil {
		progress = "no query sent"
	}
	if t := c.target; t != nil {
		progress = fmt.Sprintf("%d usable votes in %s, quorum is %d", c.operation.listUseful(t).Count(), t.config.Ref, t.config.Quorum())
	}
	return fmt.Errorf("%w: key %.8s: %s with %s", ErrUnavailable, c.key, reason, progress)
}

// addVote handles an authenticated vote of a slot of the configuration that was requested.
func (c *call) addVote(requested *route, slot int, vote message.Vote) {
	voter := requested.config.Members[slot].ID
	if index := c.target.config.FindSlot(voter); index >= 0 {
		member := &c.members[index]
		member.dueAt, member.attemptCount, member.answerCount = 0, 0, min(member.answerCount+1, maxAttemptCount)
		// A member that was asked about another configuration may yet vote in the target.
		member.hasAnswered = member.hasAnswered || requested == c.target.route || vote.Ref == c.target.config.Ref
	}
	if vote.Status != message.VoteAbstain {
		if t := c.findTally(vote.Ref); t != nil {
			t.Add(voter, vote)
			return
		}
	}
	c.locator.park(unresolvedVote{Vote: vote, voter: voter, requested: requested, slot: slot})
}

func (c *call) advance() {
	if c.isDone {
		return
	}
	c.replayParkedVotes()
	operationDueAt := c.operation.evaluate()
	if c.isWaitingForAggregators() {
		return
	}
	if !c.isDone && c.nextRoundAt != 0 && c.env.Now() >= c.nextRoundAt {
		c.startRound()
	}
	if !c.isDone {
		c.reviewTarget()
	}
	if c.isDone {
		return
	}
	locatorDueAt := c.locateConfigurations()
	c.scheduleWake(operationDueAt)
	c.scheduleWake(locatorDueAt)
	if !c.advanceDelegation(locatorDueAt > c.env.Now()) {
		c.askMissingMembers(max(operationDueAt, locatorDueAt) > c.env.Now())
	}
	c.scheduleWake(c.nextRoundAt)
}

// scheduleWake makes advance run no later than at, unless that is in the past.
func (c *call) scheduleWake(at time.Duration) {
	if c.isDone || at <= c.env.Now() || c.wakeAt != 0 && c.wakeAt <= at {
		return
	}
	c.cancelWake.Stop()
	c.wakeAt, c.cancelWake = at, c.env.After(at-c.env.Now(), func() {
		c.wakeAt = 0
		c.advance()
	})
}
