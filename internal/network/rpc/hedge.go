package rpc

import "time"

// The estimates by which clients and forwarders rank members and decide when to hedge.
const (
	// AssumedRTT ranks a peer whose round-trip time was never measured.
	AssumedRTT = 100 * time.Millisecond
	// TimeoutMargin covers jitter and processing.
	TimeoutMargin = 25 * time.Millisecond
)

// AddTimeoutMargin returns the time after which a reply over a path with rtt is overdue.
func AddTimeoutMargin(rtt time.Duration) time.Duration { return rtt + rtt/4 + TimeoutMargin }
