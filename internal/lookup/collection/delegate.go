package collection

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

const (
	// MaxProbeCount is the policy.probeCount of a single read. A delegation sends probes at most
	// maxProbeAttempts times.
	MaxProbeCount    = 6
	maxProbeAttempts = 3
	// A delegation ends when maxDelegates forwarders have failed.
	maxDelegates = 4
	// MaxRefusals is the number of busy forwarders that ends a delegation.
	MaxRefusals = 8
	// levelStep is what each further forwarder subtracts from the level of a delegation. That needs only
	// one member to admit it, and so looks for a short queue first.
	levelStep = 32
)

// hedgeRate limits the forwarders beyond the first two of each read, for each range.
var hedgeRate = ratelimit.Rate{Interval: time.Second, Burst: 8}

// delegation summarizes the exchanges of a call in state callDelegating. One forwarder, which knows
// the nearest reliable members, collects the votes. Probes, which are direct queries to a few monitors,
// find a near forwarder and verify the client's address to it.
type delegation struct {
	// probed and used hold the monitors that have received a probe and a delegated query.
	probed, used ring.Slots
	// responsive holds the members that have voted, and confirmed those that have voted like another one.
	responsive, confirmed ring.Slots
	// delegateCount counts the forwarders that were not busy, and probeAttempt is that of the latest probes.
	delegateCount, refusalCount, probeAttempt int
	isProbing, isCollecting                   bool
}

// IsOpen reports whether a client can read from a quorum of route without a forwarder.
func IsOpen(route *routing.Route) bool {
	return route.Frontends.Count() >= countFirstMembers(route.Config)
}

// prefersDelegation is false for a group that is hardly larger than its probes. It is also false if the
// client can reach a quorum itself, unless a burst has to spare its uplink and its NAT table.
func (c *Call) prefersDelegation(target *routing.Route) bool {
	isOpen := IsOpen(target) && (!c.isPartOfBurst() || c.collector.hasFailedRecently(target))
	return c.policy.probeCount > 0 && target.Monitors != 0 && target.Config.Size() > MaxProbeCount && !isOpen
}

func (c *Call) summarizeDelegation() (d delegation) {
	for _, x := range c.exchanges {
		slot := c.target.Config().FindSlot(x.receiver.ID)
		switch {
		case slot < 0:
			continue
		case x.voteCount == 0:
			d.probed, d.isProbing = d.probed.With(slot), d.isProbing || x.request.IsPending()
			d.probeAttempt = max(d.probeAttempt, x.probeAttempt)
		case x.isRefused:
			d.used, d.refusalCount = d.used.With(slot), d.refusalCount+1
		default:
			d.used, d.delegateCount = d.used.With(slot), d.delegateCount+1
			d.isCollecting = d.isCollecting || x.request.IsPending()
		}
		if x.vote.Status != message.VoteAbstain {
			d.responsive = d.responsive.With(slot)
		}
		if d.responsive.Has(slot) && slices.ContainsFunc(c.exchanges, func(other *exchange) bool { return other != x && other.vote == x.vote }) {
			d.confirmed = d.confirmed.With(slot)
		}
	}
	return d
}

// delegate sends the query to another forwarder, or probes for one, unless one is collecting votes.
func (c *Call) delegate(useful ring.Slots) {
	t, d := c.target, c.summarizeDelegation()
	if d.isCollecting || t.IsQuorum(useful) || d.refusalCount >= MaxRefusals {
		return
	}
	if d.used != 0 {
		d.confirmed |= useful
	}
	if !d.isProbing || c.isPartOfBurst() {
		d.confirmed |= d.responsive
	}
	ready := d.confirmed
	if !d.isProbing {
		ready |= c.listKnownForwarders() &^ d.probed
	}
	if c.collector.transport.GetLoadDelay() > rpc.TimeoutMargin || d.refusalCount+c.round > 0 {
		// Busy members drop probes, and their distance hardly matters.
		ready = t.Route.Monitors
	}
	monitors := c.rankForwarders(t.Route.Monitors&^d.used&^(d.probed&^ready), func(slot int) time.Duration {
		return c.computeDelegatePenalty(slot, ready.Has(slot))
	})
	switch {
	case len(monitors) == 0:
	case ready.Has(monitors[0]) || d.probeAttempt == maxProbeAttempts && d.responsive != 0:
		c.askForwarders(monitors, useful, d)
	case !d.isProbing && d.probeAttempt < maxProbeAttempts:
		monitors = monitors[:min(len(monitors), max(c.policy.probeCount/(d.probeAttempt+1), d.probeAttempt+1))]
		c.Trace.Emit(tracing.Query, identity.ID{}, "probe %d monitors", len(monitors))
		for _, slot := range monitors {
			c.askSlot(slot, assignment{probeAttempt: d.probeAttempt + 1})
		}
	}
}

func (c *Call) computeDelegatePenalty(slot int, isReady bool) time.Duration {
	switch {
	case c.round > 0:
		return c.target.computeReusePenalty(slot)
	case !isReady && (len(c.exchanges) > 0 || c.isPartOfBurst()):
		return fanout.Penalty
	case c.collector.ranker.HasForwarded(c.target.Config().Members[slot].ID):
		return 0
	}
	// The first query goes to an untested monitor, after probes, only if that is much nearer.
	return rpc.AssumedRTT * 3 / 4
}

// listKnownForwarders returns the monitors that need no probe: those that have delivered votes before
// or have just sent a message.
func (c *Call) listKnownForwarders() (known ring.Slots) {
	collector := c.collector
	for slot := range c.target.Route.Monitors.All() {
		id := c.target.Config().Members[slot].ID
		if collector.ranker.HasForwarded(id) || env.IsRecent(collector.transport.GetLink(id).LastReceived, collector.env.Now(), time.Second) {
			known = known.With(slot)
		}
	}
	return known
}

func (c *Call) isPartOfBurst() bool { return 2*c.policy.probeCount <= MaxProbeCount }

// askForwarders asks the first of monitors for the votes that a quorum lacks. A sixth of all monitors
// may collude, so two failures in a row would decide the p99: the first hedge goes to two of them.
func (c *Call) askForwarders(monitors []int, useful ring.Slots, d delegation) {
	t, width, limit := c.target, 1, maxDelegates
	if t.IncludesHonestMember(useful) {
		// The forwarders work, so the members are missing.
		limit /= 2
	}
	if d.delegateCount == 1 && c.collector.transport.GetLoadDelay() < rpc.TimeoutMargin {
		width = 2
	}
	if d.delegateCount > 0 && d.delegateCount < limit {
		c.Trace.Emit(tracing.Timeout, identity.ID{}, "%d votes so far", t.Voted().Count())
	}
	for index, slot := range monitors[:min(width, len(monitors))] {
		count := d.delegateCount + index
		if count >= limit || count >= 2 && !c.collector.openRange(t.Route).hedges.Take(c.collector.env.Now(), hedgeRate) {
			return
		}
		a := assignment{forward: t.listUnanswered().Without(slot), needsValue: true, level: uint8(max(overload.MaxLevel-(d.used.Count()+c.round*MaxRefusals)*levelStep, 0))}
		expected := useful.With(slot)
		if d.used == 0 {
			// The votes of the probes may be waiting for their configuration.
			a.forward, expected = a.forward&^d.responsive, expected|d.confirmed
		}
		if a.voteCount = min(max(t.Config().Quorum()-expected.Count(), 1), a.forward.Count()); a.voteCount == 0 {
			return
		}
		c.Trace.Emit(tracing.Query, t.Config().Members[slot].ID, "collect %d votes from %d members", a.voteCount, a.forward.Count())
		t.askCounts[slot]++
		c.send(t.Config().Contact(slot), a)
	}
}

// delegateToSource implements routing.SourceFunc. The query travels together with the request for the
// route, and its votes wait until that is proven.
func (c *Call) delegateToSource(source ring.Contact, onFirstReply func(isRedirected bool)) {
	c.Trace.Emit(tracing.Query, source.ID, "collect a quorum of votes")
	c.send(source, assignment{forward: message.AllOtherSlots, voteCount: ring.MaxGroupSize, needsValue: true, level: overload.MaxLevel}).onFirstReply = onFirstReply
}
