package collection

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// A later round starts with roundProbeCount members, or with windowStep if no more votes are
	// missing than that. Each useful vote lets it ask windowStep more.
	roundProbeCount = 3
	windowStep      = 8
	// For failureMemory after a failed round, a new read of that range starts with such probes too.
	failureMemory = 5 * time.Second
	// ForwarderFanout is the number of members that a call names to one forwarder.
	ForwarderFanout = 8
	// During a pause, a write probes the members that answer silentPenaltyFactor times as often as the others.
	silentPenaltyFactor = 4
)

// dispatch names the missing members, as far as the window allows, if too few votes are pending for a quorum.
func (c *Call) dispatch(useful ring.Slots) {
	t, quorumSize := c.target, c.target.Config().Quorum()
	if gainedCount := useful.Count() - t.usefulCount; gainedCount > 0 && t.isProbing {
		t.window = min(t.window+gainedCount*windowStep, t.Config().Size())
		c.backoffCount = 0
		c.endBackoff()
	}
	t.usefulCount = max(t.usefulCount, useful.Count())
	if c.needsLeader(useful) {
		c.lead(useful)
		return
	}
	var pending ring.Slots
	for _, x := range c.exchanges {
		pending |= x.listPending(t)
	}
	isShort := useful.Count() < quorumSize && (useful|pending).Count() <= quorumSize
	unanswered := t.listUnanswered()
	responsive := t.named &^ unanswered
	if silentCount := (t.named & unanswered &^ pending).Count(); silentCount >= windowStep && silentCount > 2*responsive.Count() {
		// The cause is not the choice of members, and more queries would prolong an overload.
		t.window, t.isProbing = min(t.window, roundProbeCount), true
		c.noteFailure()
	}
	queryable := unanswered &^ pending &^ t.hedged
	if t.isProbing {
		queryable &^= t.named
	}
	if c.state != callDispatching || queryable == 0 || t.window <= 0 || !isShort && (c.round == 0 || pending != 0) {
		return
	}
	chosen, count := ring.Slots(0), min(queryable.Count(), t.window)
	if len(c.exchanges) == 0 && !c.policy.isBroadcast {
		count = min(count, countFirstMembers(t.Config()))
	}
	for _, slot := range c.collector.ranker.Rank(t.Config(), queryable, func(slot int) time.Duration {
		if !t.Route.Frontends.Has(slot) {
			return t.computeReusePenalty(slot) + rpc.AssumedRTT
		}
		return t.computeReusePenalty(slot)
	})[:count] {
		chosen = chosen.With(slot)
	}
	t.window, t.hedged, t.named = t.window-count, t.hedged|t.named&chosen, t.named|chosen
	if len(c.exchanges) > 0 {
		c.Trace.Emit(tracing.Timeout, identity.ID{}, "%d votes so far in round %d", t.Voted().Count(), c.round)
	}
	c.Trace.Emit(tracing.Query, identity.ID{}, "ask %d members", chosen.Count())
	c.queryMembers(chosen, useful)
}

// countFirstMembers returns the number of members that a read names at first: a quorum and some spares.
func countFirstMembers(config *ring.Config) int { return min(config.Quorum()*6/5+1, config.Size()) }

// computeReusePenalty makes hedges and retries prefer the members that the call has asked least,
// and those that have answered: a pause for a handoff usually means that the others are dead.
func (t *Tally) computeReusePenalty(slot int) time.Duration {
	if t.IncludesHonestMember(t.paused) && !t.paused.Has(slot) {
		return time.Duration(t.queryCounts[slot]) * fanout.Penalty * silentPenaltyFactor
	}
	return time.Duration(t.queryCounts[slot]) * fanout.Penalty
}

// queryMembers sends the query to each of chosen, directly, or for a write through one forwarder.
func (c *Call) queryMembers(chosen, useful ring.Slots) {
	t, fanoutSize := c.target, ForwarderFanout
	indirect := chosen &^ t.Route.Frontends
	if !c.policy.isBroadcast {
		indirect = 0
	}
	if chosen.Count() <= roundProbeCount && c.round > 0 {
		// Probes test forwarders as well as members.
		fanoutSize = 1
	}
	forwarders := c.rankForwarders(t.Config().Monitors(), func(slot int) (penalty time.Duration) {
		if !c.collector.ranker.HasForwarded(t.Config().Members[slot].ID) {
			penalty = fanout.Penalty + t.computeReusePenalty(slot)
		}
		if !useful.Has(slot) {
			penalty += fanout.Penalty / 2
		}
		return penalty
	})
	forwarders = forwarders[:min(len(forwarders), (indirect.Count()+fanoutSize-1)/fanoutSize)]
	assignments := make([]assignment, len(forwarders))
	for _, slot := range forwarders {
		// A forwarder casts its own vote too.
		chosen = chosen.Without(slot)
	}
	forwardedCount := 0
	for slot := range chosen.All() {
		if !indirect.Has(slot) || len(forwarders) == 0 {
			c.querySlot(slot, assignment{needsValue: len(c.exchanges) == 0 && !c.postponesValue()})
			continue
		}
		a := &assignments[forwardedCount%len(forwarders)]
		a.forward = a.forward.With(slot)
		t.queryCounts[slot]++
		forwardedCount++
	}
	for index, slot := range forwarders {
		c.querySlot(slot, assignments[index])
	}
}

// rankForwarders returns monitors of the target, the best first. Those that are no frontends come last.
func (c *Call) rankForwarders(monitors ring.Slots, computePenalty func(slot int) time.Duration) []int {
	return c.collector.ranker.RankForwarders(c.target.Config(), monitors, func(slot int) time.Duration {
		if !c.target.Route.Frontends.Has(slot) {
			return computePenalty(slot) + 2*fanout.Penalty
		}
		return computePenalty(slot)
	})
}

// querySlot sends a query with the level of the call to a member of the target.
func (c *Call) querySlot(slot int, a assignment) {
	a.level = c.getLevel()
	c.target.queryCounts[slot]++
	c.send(c.target.Route.Contact(slot), a)
}

// getLevel returns the overload.Work.Level of the call. That of a read is random, and all overloaded members
// refuse the same reads. A write that a member has stored precedes new ones, or else the stores would diverge.
func (c *Call) getLevel() uint8 {
	switch {
	case c.isNewWrite() && !c.IsPrepared:
		return overload.MaxLevel
	case c.policy.isBroadcast:
		return 0
	}
	return c.nonce[0] % (overload.MaxLevel + 1)
}

// isNewWrite reports whether the call is a write that at most a few probes have acknowledged.
func (c *Call) isNewWrite() bool {
	return c.policy.isBroadcast && !slices.ContainsFunc(c.tallies, func(t *Tally) bool { return t.IncludesHonestMember(c.operation.ListUseful(t)) })
}
