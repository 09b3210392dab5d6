// Package overload is the policy of a peer that has more work than processor time or upload: one
// load signal that extends every timeout, and one rule that admits the work of other peers.
//
// The load signal is the larger of two delays: how long datagrams wait for the local processor, and
// the median excess of recent round trips over each peer's shortest. Each peer has one sample, so
// colluders cannot raise it.
//
// While datagrams wait for the processor, redundant requests only lengthen that wait. Every retransmission
// then also waits for the retry delay, a multiple of that wait.
//
// Work is refused if it cannot finish by its caller's deadline, or has queued too long. That limit is
// lower for reads than for writes, for a higher level, and for a source that has recently caused much
// work. Senders choose their levels, so a source over its budget ranks below every level. An idle
// peer refuses nobody, so carrier-grade NAT costs nothing then.
//
// The classes of traffic share the upload by weight. The rate follows the measured capacity of the uplink.
// A peer that knows too few reachable peers does not adapt. docs/lookups.md gives the reasons for the policy.
package overload

import "time"

// Signal supplies the load signal. rpc.Transport implements it.
type Signal interface {
	// GetLoadDelay returns the result of Meter.GetDelay, which is zero without queueing.
	GetLoadDelay() time.Duration
}

// Urgency is an optional method of a Signal.
type Urgency interface {
	// IsUrgent reports whether the work that the signal times must go on although it adds to the load.
	IsUrgent() bool
}

// Wait is the multiple of the load signal that a timeout includes.
type Wait time.Duration

const (
	// Reply is the wait for one round trip, before a hedge, a retransmission or a further probe.
	Reply Wait = 4
	// Fallback is the wait for a procedure of several round trips, before a more expensive one
	// starts: a broadcast, a new agreement round, an eviction or a route search.
	Fallback Wait = 32
	// urgentFallback replaces Fallback while waiting is the greater risk.
	urgentFallback Wait = 8
)

// maxExtension bounds the delay that an overload adds to the reaction to a real failure.
const maxExtension = 30 * time.Second

// ExtendTimeout returns timeout, which suits an idle network, extended for the current load.
func ExtendTimeout(signal Signal, timeout time.Duration, wait Wait) time.Duration {
	delay := signal.GetLoadDelay()
	urgency, hasUrgency := signal.(Urgency)
	if hasUrgency && delay > 0 && wait == Fallback && urgency.IsUrgent() {
		wait = urgentFallback
	}
	return timeout + min(time.Duration(wait)*delay, maxExtension)
}
