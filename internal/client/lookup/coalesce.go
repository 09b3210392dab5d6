package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/aggregation"
	"pollen.example/pollen/internal/format/keyspace"
)

const (
	// maxReadWaiters limits the Get calls that share one read.
	maxReadWaiters = 1024
	// maxPreviousWait limits how long a running read delays the next read of its key.
	maxPreviousWait = 4 * time.Second
)

// waiter is one Get that waits for the result of a read.
type waiter struct {
	onDone        func(observation)
	cancelTimeout env.Cancel
}

// findSharedRead returns the read of key that a new Get may share, and starts one if necessary.
// A read is shared only until it sends its first query, so every vote is cast after each of its
// Get calls began. It waits for the previous read of key, for at most half of timeout.
func (c *Client) findSharedRead(key keyspace.Key, timeout time.Duration) *read {
	latest := c.latestReads[key]
	if latest != nil && !latest.hasQueried() && len(latest.waiters) < maxReadWaiters {
		return latest
	}
	r := c.newRead(key, timeout, nil)
	if latest != nil && latest.hasQueried() {
		wait := maxPreviousWait
		if c.aggregation.IsHot(key) {
			wait = aggregation.ReadInterval
		}
		r.startAfter(max(min(latest.startedAt+wait-c.env.Now(), timeout/2), 0))
		latest.call.AddCleanup(func() { r.startAfter(0) })
	} else {
		r.startAfter(0)
	}
	c.latestReads[key] = r
	r.call.AddCleanup(func() {
		if c.latestReads[key] == r {
			delete(c.latestReads, key)
		}
	})
	return r
}

// hasQueried reports whether r may have sent a query to a member or an aggregator.
func (r *read) hasQueried() bool {
	return r.call.HasQueried() || r.hot != nil && r.hot.HasQueried()
}

// addWaiter passes the result of r to onDone, or ErrUnavailable after timeout.
func (r *read) addWaiter(timeout time.Duration, onDone func(observation)) env.Cancel {
	w := &waiter{onDone: onDone}
	r.call.Deadline = max(r.call.Deadline, r.client.env.Now()+timeout)
	w.cancelTimeout = r.client.env.After(timeout, func() {
		r.removeWaiter(w)
		onDone(observation{GetResult: GetResult{Err: r.buildTimeoutError()}})
	})
	r.waiters = append(r.waiters, w)
	return func() { r.removeWaiter(w) }
}

// removeWaiter withdraws w, and stops r if no other waiter is left.
func (r *read) removeWaiter(w *waiter) {
	w.cancelTimeout.Stop()
	r.waiters = slices.DeleteFunc(r.waiters, func(other *waiter) bool { return other == w })
	if len(r.waiters) == 0 {
		r.call.Stop()
	}
}

// notifyWaiters passes result to all waiters. A callback may cancel a later waiter.
func (r *read) notifyWaiters(result observation) {
	for len(r.waiters) > 0 {
		w := r.waiters[0]
		r.waiters = r.waiters[1:]
		w.cancelTimeout.Stop()
		w.onDone(result)
	}
}
