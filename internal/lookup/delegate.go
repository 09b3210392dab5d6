package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

const (
	// A delegation uses at most maxDelegates forwarders, one after the other, and sends probes at
	// most maxProbeAttempts times.
	maxDelegates     = 3
	maxProbeAttempts = 4
	// With at least minComparedProbes probes, a forwarder must have voted like another monitor.
	minComparedProbes = 4
	// progressTimeout is the time from a forwarder's own vote to its first batch, and
	// completionTimeout that from there to its final batch.
	progressTimeout   = 110 * time.Millisecond
	completionTimeout = 200 * time.Millisecond
	// A single read prefers probes to a tested forwarder that is further away than maxTestedRTT.
	maxTestedRTT = 100 * time.Millisecond
)

// response is the direct vote of a monitor.
type response struct {
	slot int
	vote message.Vote
}

// delegation is the first phase of a read that leaves the choice of members to one forwarder,
// which knows the nearest reliable ones. Probes, which are direct queries to a few monitors, find
// a near forwarder and verify the client's address to it. The zero delegation is inactive.
type delegation struct {
	// probeCount is the number of probes in one attempt. It is zero once the phase is over.
	probeCount, attemptCount int
	probed, delegates        ring.Slots
	// busyCount is the number of forwarders that were busy, and resumeAt the end of the backoff after the latest.
	busyCount int
	resumeAt  time.Duration
	// responses are in order of arrival.
	responses []response
	// probesDueAt is when the latest probes are overdue.
	probesDueAt time.Duration
	// current is the exchange with the latest forwarder, or nil.
	current *exchange
	// early is the query that was sent during the search for the route, or nil.
	early *earlyQuery
}

func (d *delegation) isActive() bool { return d.probeCount > 0 }

func (d *delegation) addResponse(slot int, vote message.Vote) {
	if d.isActive() && vote.Status != message.VoteAbstain && !slices.Contains(d.responses, response{slot, vote}) {
		d.responses = append(d.responses, response{slot, vote})
	}
}

// findEarlyForwarder returns the slot of the receiver of the early query if that is yet to be used, or -1.
func (d *delegation) findEarlyForwarder(config *ring.Config) int {
	if d.early == nil || d.current != nil {
		return -1
	}
	return config.FindSlot(d.early.receiver)
}

// forgetProbes starts again in another configuration, unless a probe has found a member.
func (d *delegation) forgetProbes() {
	if len(d.responses) == 0 {
		d.probed, d.probesDueAt, d.attemptCount = 0, 0, 0
	}
}

// countEqual returns the number of responses with the same vote as r.
func (d *delegation) countEqual(r response) (count int) {
	for _, other := range d.responses {
		if other.vote == r.vote {
			count++
		}
	}
	return count
}

// advanceDelegation takes the next step of the delegation, and reports whether that is still
// active. isLocating tells that votes may wait for a configuration.
func (c *call) advanceDelegation(isLocating bool) bool {
	d := &c.delegation
	switch {
	case !d.isActive():
	case d.resumeAt > c.env.Now():
		c.scheduleWake(d.resumeAt)
	case d.current != nil && c.extendDueTime(d.current.dueAt) > c.env.Now():
		c.scheduleWake(c.extendDueTime(d.current.dueAt))
	case d.current != nil && d.current.isFinal && isLocating:
	case c.round > 0 || c.target.IsQuorum(c.operation.listUseful(c.target)) || !c.canDelegateAgain() || !c.findDelegate():
		d.probeCount = 0
	}
	return d.isActive()
}

// canDelegateAgain reports whether the limits on hedges allow another forwarder. The last one is
// only for the case that the others delivered little, because otherwise the members are missing.
func (c *call) canDelegateAgain() bool {
	count, limit := c.delegation.delegates.Count(), maxDelegates
	if c.target.IncludesHonestMember(c.target.Voted()) {
		limit--
	}
	return count == 0 || count < limit && c.window > 0 && (!c.isRetryCharged() || c.hasRetryBudget())
}

// findDelegate sends the query to a forwarder, or else waits for probes. It reports whether it can do either.
func (c *call) findDelegate() bool {
	d, t, now := &c.delegation, c.target, c.env.Now()
	unused := t.monitors &^ d.delegates
	if slot := d.findEarlyForwarder(t.config); slot >= 0 {
		forward := t.config.AllSlots().Without(slot)
		d.delegates, d.current = d.delegates.With(slot), c.send(assignment{slot, forward, max(t.config.Quorum()-1, 1), d.early})
		c.scheduleWake(d.current.dueAt)
		return true
	}
	if x := d.current; x != nil && !x.isFinal {
		x.wasOverdue, x.requested.stats[x.slot].hasForwarded = true, false
	}
	isOverdue := now >= d.probesDueAt || len(d.responses) > 0 && !c.isAnyPending(d.probed)
	for _, r := range d.responses {
		if equalCount := d.countEqual(r); unused.Has(r.slot) && (equalCount > 1 || d.probeCount < minComparedProbes || isOverdue) {
			return c.delegate(r.slot, equalCount)
		}
	}
	if !isOverdue {
		c.scheduleWake(d.probesDueAt)
		return true
	}
	monitors := c.rankForwarders(unused &^ d.probed)
	if len(monitors) == 0 || d.busyCount == 0 && (d.attemptCount == maxProbeAttempts || c.window <= 0) {
		return false
	}
	if d.busyCount > 0 || !c.needsProbe(monitors[0]) {
		return c.delegate(monitors[0], 1)
	}
	c.sendProbes(monitors[:min(len(monitors), max(d.probeCount, d.attemptCount+1))])
	return true
}

// needsProbe reports whether probes are likely to find a better forwarder than the monitor in slot.
func (c *call) needsProbe(slot int) bool {
	t := c.target
	lastReceived := c.transport.GetLink(t.config.Members[slot].ID).LastReceived
	if env.IsRecent(lastReceived, c.env.Now(), recentSuccessAge) && t.stats[slot].failureCount == 0 {
		return false
	}
	return !t.stats[slot].hasForwarded || t.failedAt != 0 || c.router.getRTT(t.route, slot) > maxTestedRTT && !c.policy.savesUpload
}

func (c *call) isAnyPending(slots ring.Slots) bool {
	return slices.ContainsFunc(slices.Collect((slots & c.target.config.AllSlots()).All()), func(slot int) bool { return c.members[slot].dueAt > c.env.Now() })
}

func (c *call) sendProbes(monitors []int) {
	d := &c.delegation
	d.attemptCount++
	c.trace.emit(TraceQuery, identity.ID{}, "probe %d monitors", len(monitors))
	for _, slot := range monitors {
		d.probed, d.probesDueAt = d.probed.With(slot), max(d.probesDueAt, c.send(assignment{slot: slot}).dueAt)
	}
	if c.fastestReply == 0 {
		d.probesDueAt += time.Duration(d.attemptCount-1) * unknownTimeout
	}
	c.scheduleWake(d.probesDueAt)
}

// delegate asks the monitor in slot for the votes that a quorum lacks. equalCount members, itself
// included, are known to vote like it. It reports whether anybody is left to ask.
func (c *call) delegate(slot, equalCount int) bool {
	d, t := &c.delegation, c.target
	useful := c.operation.listUseful(t)
	a := assignment{slot: slot, forward: t.config.AllSlots().Without(slot) &^ useful}
	for other := range a.forward.All() {
		if c.members[other].hasAnswered || d.current == nil && d.probed.Has(other) {
			a.forward = a.forward.Without(other)
		}
	}
	a.voteCount = min(t.config.Quorum()-max(useful.With(slot).Count(), equalCount), a.forward.Count())
	if a.voteCount <= 0 {
		return false
	}
	if d.delegates != 0 {
		c.trace.emit(TraceTimeout, d.current.requested.config.Members[d.current.slot].ID, "%d votes so far", t.Voted().Count())
		if c.isRetryCharged() {
			c.chargeRetries(a.voteCount)
		}
	} else if env.IsRecent(t.failedAt, c.env.Now(), failureMemory) {
		c.window = 0
	}
	c.trace.emit(TraceQuery, t.config.Members[slot].ID, "collect %d votes from %d members", a.voteCount, a.forward.Count())
	d.delegates, d.current = d.delegates.With(slot), c.send(a)
	c.scheduleWake(d.current.dueAt)
	return true
}
