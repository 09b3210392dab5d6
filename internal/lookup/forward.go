package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/ring"
)

const (
	// maxDeferral is how long members behind NAT wait for an anchor to answer.
	maxDeferral = 200 * time.Millisecond
	// untestedPenalty applies to an anchor that has not delivered votes to this process, and
	// undeliveredPenalty for each query of this call whose votes it still owes.
	untestedPenalty    = 400 * time.Millisecond
	undeliveredPenalty = 650 * time.Millisecond
	// maxHedgeFanout keeps a hedge from depending on one forwarder.
	maxHedgeFanout = 24
	// forwardCost is the share of a forwarder's uplink time that one forwarded query takes.
	forwardCost = 2 * time.Millisecond
)

// assignment is one query: its receiver, and the members to which that one forwards it.
type assignment struct {
	slot    int
	forward ring.Slots
}

func (c *call) countForwarders(indirect ring.Slots) int {
	fanout := c.policy.fanout
	if c.sentBytes > 0 {
		fanout = min(fanout, maxHedgeFanout)
	}
	return (indirect.Count() + fanout - 1) / fanout
}

// assignForwarders splits indirect over the best anchors. A forwarder casts its own vote too.
func (c *call) assignForwarders(indirect ring.Slots) (assignments []assignment) {
	if indirect == 0 {
		return nil
	}
	t, useful := c.target, c.operation.listUseful(c.target)
	anchors := c.router.rankMembers(t.route, t.anchors, func(slot int) time.Duration {
		stats := &t.stats[slot]
		penalty := stats.getBacklog(c.env.Now()) + time.Duration(c.members[slot].forwardCount)*undeliveredPenalty +
			2*time.Duration(stats.forwardFailureCount)*failurePenalty
		if !stats.hasForwarded {
			penalty += untestedPenalty
		}
		if !useful.Has(slot) {
			penalty += reusePenalty
		}
		return penalty
	})
	for _, slot := range anchors[:min(len(anchors), c.countForwarders(indirect))] {
		assignments, indirect = append(assignments, assignment{slot: slot}), indirect.Without(slot)
	}
	for index, slot := range slices.Collect(indirect.All()) {
		a := &assignments[index%len(assignments)]
		a.forward = a.forward.With(slot)
	}
	return assignments
}

// shouldDefer reports whether the direct queries will find nearer forwarders than the known
// round-trip times can. Waiting for the first replies costs less than one distant forwarder.
func (c *call) shouldDefer() bool {
	measuredCount := 0
	for slot := range c.target.anchors.All() {
		if c.router.getRTT(c.target.route, slot) != 0 {
			measuredCount++
		}
	}
	return !c.policy.savesUpload && 2*measuredCount < c.target.anchors.Count()
}

// deferMembers leaves slots to the anchors that answer first.
func (c *call) deferMembers(slots ring.Slots) {
	c.deferred = slots
	for slot := range slots.All() {
		c.members[slot].dueAt = c.env.Now() + maxDeferral
	}
}

// forwardDeferred gives an equal share of the deferred members to the member in slot, which has
// just voted, if that is an anchor.
func (c *call) forwardDeferred(slot int) {
	if c.deferred == 0 || !c.target.anchors.Has(slot) || c.members[slot].roundAttemptCount > 1 {
		return
	}
	a := assignment{slot: slot}
	for _, member := range slices.Collect(c.deferred.All())[:c.deferred.Count()/c.countForwarders(c.deferred)] {
		a.forward, c.deferred = a.forward.With(member), c.deferred.Without(member)
	}
	c.send(a)
}
