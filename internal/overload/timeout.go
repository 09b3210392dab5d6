// Package overload is the policy of a peer that has more work than processor time or upload: one
// load signal that extends every timeout, and one rule that admits the work of other peers.
// docs/overload.md gives the reasons.
package overload

import "time"

// Signal supplies the load signal. rpc.Transport implements it.
type Signal interface {
	// GetLoadDelay returns the result of Meter.GetDelay, which is zero without queueing.
	GetLoadDelay() time.Duration
}

// Wait is the multiple of the load signal that a timeout includes.
type Wait time.Duration

const (
	// Reply is the wait for one round trip, before a hedge, a retransmission or a further probe.
	Reply Wait = 4
	// Fallback is the wait for a procedure of several round trips, before a more expensive one
	// starts: a broadcast, a new agreement round, an eviction or a route search.
	Fallback Wait = 32
)

// maxExtension bounds the delay that an overload adds to the reaction to a real failure.
const maxExtension = 30 * time.Second

// ExtendTimeout returns timeout, which suits an idle network, extended for the current load.
func ExtendTimeout(signal Signal, timeout time.Duration, wait Wait) time.Duration {
	return timeout + min(time.Duration(wait)*signal.GetLoadDelay(), maxExtension)
}
