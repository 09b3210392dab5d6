package group

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/fence"
)

const (
	// leaseProbeCount is the number of requests that a round sends in each of its leaseStepCount steps, whose intervals double.
	leaseProbeCount, leaseStepCount = 3, 4
	// requestsPerGrant lets a round advance although half of its requests are lost.
	requestsPerGrant = 3
)

// leaseRound collects the grants of more than FaultLimit members of config, of which one is honest. Only grants release
// further requests, so a round costs little while the network is congested or the whole group is fenced.
type leaseRound struct {
	member  *membership
	config  *ring.Config
	prefix  keyspace.Prefix
	request fence.Request
	// unqueried holds the members that the current pass has not asked, and pending those asked since the last step.
	others, unqueried, pending, granted ring.Slots
	isStopped                           bool
	cancels                             []env.Cancel
}

func (m *membership) startLeaseRound(config *ring.Config, prefix keyspace.Prefix) {
	others := m.listOtherSlots(config)
	r := &leaseRound{member: m, config: config, prefix: prefix, request: m.leases.StartRequest(), others: others, unqueried: others}
	m.leaseRounds = append(m.leaseRounds, r)
	r.runStep(0, m.timing.Overdue)
}

func (r *leaseRound) runStep(stepIndex int, interval time.Duration) {
	if stepIndex == leaseStepCount || !r.member.needsLease() {
		r.stop()
		return
	}
	r.pending = 0
	r.cancels = append(r.cancels, r.member.env.After(interval, func() { r.runStep(stepIndex+1, 2*interval) }))
	r.advance(leaseProbeCount + r.granted.Count())
}

func (r *leaseRound) countMissingGrants() int {
	requiredCount := r.config.FaultLimit() + 1
	if r.others != r.config.AllSlots() && r.member.leases.Covers(r.prefix, 0) {
		// The member counts itself, but renews alone only in a group of one.
		requiredCount = min(max(1, r.config.FaultLimit()), r.others.Count())
	}
	return requiredCount - r.granted.Count()
}

// advance adds the lease if it has enough grants, and otherwise sends up to requestCount requests.
func (r *leaseRound) advance(requestCount int) {
	m, missingCount := r.member, r.countMissingGrants()
	if missingCount <= 0 {
		m.leases.Add(r.request, r.prefix)
		r.stop()
		return
	}
	responsive, direct := ^m.detector.ListSuspects(r.config), r.config.Reachable()
	for range min(requestCount, missingCount+1-r.pending.Count()) {
		r.unqueried = cmp.Or(r.unqueried, r.others) &^ r.granted &^ r.pending
		if r.unqueried == 0 {
			return
		}
		slot := m.pickSlot(cmp.Or(r.unqueried&responsive&direct, r.unqueried&responsive, r.unqueried))
		r.unqueried, r.pending = r.unqueried.Without(slot), r.pending.With(slot)
		r.cancels = append(r.cancels, m.callForLease(r.config.Contact(slot), r.prefix, func(reply *message.WriteLeaseReply) {
			r.handleReply(slot, reply)
		}))
	}
}

func (r *leaseRound) handleReply(slot int, reply *message.WriteLeaseReply) {
	r.pending = r.pending.Without(slot)
	switch {
	case r.granted.Has(slot):
	case r.member.isUsableGrant(reply):
		r.granted = r.granted.With(slot)
		r.advance(requestsPerGrant)
	case r.granted != 0 && r.unqueried != 0 && len(r.cancels) < r.config.Size():
		r.advance(1)
	}
}

func (r *leaseRound) stop() {
	r.isStopped = true
	cancelAll(r.cancels)
}
