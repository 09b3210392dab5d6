package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/ring"
)

const (
	// untestedPenalty applies to a monitor that has not delivered votes to this process, and
	// undeliveredPenalty for each query of this call whose votes it still owes.
	untestedPenalty    = 400 * time.Millisecond
	undeliveredPenalty = 650 * time.Millisecond
	// forwardCost is the share of a forwarder's uplink time that one forwarded query takes.
	forwardCost = 2 * time.Millisecond
)

// assignment is one query: its receiver, and the members to which that one forwards it.
type assignment struct {
	slot    int
	forward ring.Slots
	// voteCount, if positive, is the number of votes that the receiver collects from forward.
	voteCount int
	// early is set if the query was sent before the route was known.
	early *earlyQuery
}

// rankForwarders returns slots, which are monitors of the target, the best forwarder first.
func (c *call) rankForwarders(slots ring.Slots) []int {
	t, useful := c.target, c.operation.listUseful(c.target)
	return c.router.rankMembers(t.route, slots, func(slot int) time.Duration {
		stats := &t.stats[slot]
		penalty := stats.getBacklog() + time.Duration(c.members[slot].forwardCount)*undeliveredPenalty +
			2*time.Duration(stats.forwardFailureCount)*failurePenalty
		if !stats.hasForwarded {
			penalty += untestedPenalty
		}
		if !t.reachable.Has(slot) {
			penalty += undeliveredPenalty
		}
		if !useful.Has(slot) {
			penalty += reusePenalty
		}
		return penalty
	})
}

// assignForwarders splits indirect over the best monitors. A forwarder casts its own vote too.
func (c *call) assignForwarders(indirect ring.Slots) (assignments []assignment) {
	if indirect == 0 {
		return nil
	}
	monitors, fanout := c.rankForwarders(c.target.config.Monitors()), c.policy.fanout
	if c.round > 0 && indirect.Count() <= probeCount {
		// Probes test forwarders as well as members.
		fanout = 1
	}
	for _, slot := range monitors[:min(len(monitors), (indirect.Count()+fanout-1)/fanout)] {
		assignments, indirect = append(assignments, assignment{slot: slot}), indirect.Without(slot)
	}
	for index, slot := range slices.Collect(indirect.All()) {
		a := &assignments[index%len(assignments)]
		a.forward = a.forward.With(slot)
	}
	return assignments
}
