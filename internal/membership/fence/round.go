package fence

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// probeCount is the number of requests that a round sends in each of its stepCount steps, whose intervals double.
	probeCount, stepCount = 3, 4
	// requestsPerGrant lets a round advance although half of its requests are lost.
	requestsPerGrant = 3
)

// round collects the grants of more than FaultLimit members of config, of which one is honest. Only grants release
// further requests, so a round costs little while the network is congested or the whole group is fenced.
type round struct {
	service *Service
	// isNeeded reports whether the member still lacks its lease.
	isNeeded func() bool
	config   *ring.Config
	prefix   keyspace.Prefix
	request  Request
	// unqueried holds the members that the current pass has not queried, and pending those queried since the last step.
	others, unqueried, pending, granted ring.Slots
	isStopped                           bool
	cancels                             []env.Cancel
}

func (r *round) runStep(stepIndex int, interval time.Duration) {
	if stepIndex == stepCount || !r.isNeeded() {
		r.stop()
		return
	}
	r.pending = 0
	r.cancels = append(r.cancels, r.service.options.Env.After(interval, func() { r.runStep(stepIndex+1, 2*interval) }))
	r.advance(probeCount + r.granted.Count())
}

func (r *round) countMissingGrants() int {
	requiredCount := r.config.FaultLimit() + 1
	if r.others != r.config.AllSlots() && !r.service.IsFenced(r.prefix) {
		// The member counts itself, but renews alone only in a group of one.
		requiredCount = min(max(1, r.config.FaultLimit()), r.others.Count())
	}
	return requiredCount - r.granted.Count()
}

// advance adds the lease if it has enough grants, and otherwise sends up to requestCount requests.
func (r *round) advance(requestCount int) {
	s, missingCount := r.service, r.countMissingGrants()
	if missingCount <= 0 {
		s.leases.Add(r.request, r.prefix)
		r.stop()
		return
	}
	responsive, direct := ^s.options.ListSuspects(r.config), r.config.Reachable()
	for range min(requestCount, missingCount+1-r.pending.Count()) {
		r.unqueried = cmp.Or(r.unqueried, r.others) &^ r.granted &^ r.pending
		if r.unqueried == 0 {
			return
		}
		slot := cmp.Or(r.unqueried&responsive&direct, r.unqueried&responsive, r.unqueried).Pick(s.options.Env.Random())
		r.unqueried, r.pending = r.unqueried.Without(slot), r.pending.With(slot)
		r.cancels = append(r.cancels, s.requestLease(r.config.Contact(slot), r.prefix, func(reply *message.WriteLeaseReply) {
			r.handleReply(slot, reply)
		}))
	}
}

func (r *round) handleReply(slot int, reply *message.WriteLeaseReply) {
	r.pending = r.pending.Without(slot)
	switch {
	case r.granted.Has(slot):
	case r.service.isUsableGrant(reply):
		r.granted = r.granted.With(slot)
		r.advance(requestsPerGrant)
	case r.granted != 0 && r.unqueried != 0 && len(r.cancels) < r.config.Size():
		r.advance(1)
	}
}

func (r *round) stop() {
	r.isStopped = true
	for _, cancel := range r.cancels {
		cancel()
	}
}
