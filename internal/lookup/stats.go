package lookup

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// unknownTimeout applies to a member whose round-trip time was never measured.
	unknownTimeout = 250 * time.Millisecond
	// failurePenalty is added to the rank of a member for each recent failure.
	failurePenalty  = 120 * time.Millisecond
	maxFailureCount = 4
	// Round trips to random peers that take longer than usualContactRTT show a queue on the local link.
	usualContactRTT = 130 * time.Millisecond
	// rankJitter spreads load over members of similar rank.
	rankJitter = 20 * time.Millisecond
)

// memberStats describes how one member has served this process. It affects only speed.
type memberStats struct {
	rttMillis uint16
	// failureCount counts recent missing or wrong answers, and forwardFailureCount recent
	// queries that the member did not forward.
	failureCount, forwardFailureCount uint8
	// hasForwarded is set if the member delivered the votes of its latest forwarded query.
	hasForwarded bool
	// forwardingCount is the number of members to which it is forwarding queries of this process.
	forwardingCount uint16
}

// getBacklog returns how long a new query waits behind the earlier ones that the member forwards.
func (s *memberStats) getBacklog() time.Duration {
	return time.Duration(s.forwardingCount) * forwardCost
}

// saveRTT copies the transport's estimate for a member, because routes outlive links.
func (r *Router) saveRTT(to *route, slot int) {
	if rtt := r.transport.GetLink(to.config.Members[slot].ID).RTT; rtt != 0 {
		to.stats[slot].rttMillis = uint16(min(rtt, time.Minute).Milliseconds()) + 1
	}
}

// countOutcome raises count after a failure and halves it after a success.
func countOutcome(count *uint8, succeeded bool) {
	if succeeded {
		*count /= 2
	} else {
		*count = min(*count+1, maxFailureCount)
	}
}

// addContactRTT records the round-trip time of a request to a random peer.
func (r *Router) addContactRTT(rtt time.Duration) {
	if !env.IsRecent(r.contactedAt, r.env.Now(), recentSuccessAge) {
		r.contactRTT = rpc.AssumedRTT
	}
	r.contactRTT, r.contactedAt = r.contactRTT+(rtt-r.contactRTT)/16, r.env.Now()
}

// getQueueDelay returns about how long a new request waits under the upload limit, or in the
// modem of a link that is slower than that.
func (r *Router) getQueueDelay() time.Duration {
	delay := r.transport.GetQueueDelay()
	if env.IsRecent(r.contactedAt, r.env.Now(), recentSuccessAge) {
		delay = max(delay, r.contactRTT-usualContactRTT)
	}
	return delay
}

// limitPadding removes the padding from a request while the uplink is busy. The receiver then
// needs one round trip to verify the local address, which is faster than a longer queue.
func (r *Router) limitPadding(options rpc.CallOptions) rpc.CallOptions {
	if r.getQueueDelay() > 0 {
		options.ReplySize = 0
	}
	return options
}

// getRTT returns the round-trip time to a member, or zero if it is unknown.
func (r *Router) getRTT(to *route, slot int) time.Duration {
	if millis := to.stats[slot].rttMillis; millis != 0 {
		return time.Duration(millis) * time.Millisecond
	}
	return r.transport.GetLink(to.config.Members[slot].ID).RTT
}

// estimateTimeout returns the time after which a direct reply from a member is overdue.
func (r *Router) estimateTimeout(to *route, slot int) time.Duration {
	timeout := unknownTimeout
	if rtt := r.getRTT(to, slot); rtt != 0 {
		timeout = rpc.AddTimeoutMargin(rtt)
	}
	// Other traffic takes a share of the uplink, and a request without padding is challenged.
	if delay := r.getQueueDelay(); delay > 0 {
		return timeout + min(timeout, 2*delay) + delay + delay/2
	}
	return timeout
}

// rankMembers returns slots, the fastest and most reliable members first. A member behind NAT
// takes two round trips. computePenalty may be nil.
func (r *Router) rankMembers(to *route, slots ring.Slots, computePenalty func(slot int) time.Duration) []int {
	var costs [ring.MaxGroupSize]time.Duration
	ranked := slices.AppendSeq(make([]int, 0, slots.Count()), slots.All())
	for _, slot := range ranked {
		cost := 2 * rpc.AssumedRTT
		if to.reachable.Has(slot) {
			cost = cmp.Or(r.getRTT(to, slot), rpc.AssumedRTT)
		}
		if computePenalty != nil {
			cost += computePenalty(slot)
		}
		costs[slot] = cost + time.Duration(to.stats[slot].failureCount)*failurePenalty + time.Duration(r.env.Random().Int64N(int64(rankJitter)))
	}
	slices.SortFunc(ranked, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	return ranked
}
