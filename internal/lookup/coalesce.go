package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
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
	deadline      time.Duration
	cancelTimeout env.Cancel
}

// findSharedRead returns the read of key that a new Get may share, and starts one if necessary.
// A read is shared only until it sends its first query, so every vote is cast after each of its
// Get calls began. It waits for the previous read of key, for at most half of timeout.
func (c *Client) findSharedRead(key keyspace.Key, timeout time.Duration) *read {
	latest := c.latestReads[key]
	if latest != nil && !latest.hasAsked() && len(latest.waiters) < maxReadWaiters {
		return latest
	}
	r := c.startRead(key, nil)
	if latest != nil && latest.hasAsked() {
		wait := maxPreviousWait
		if c.isHot(key) {
			wait = hotReadInterval
		}
		r.previous, r.previousDueAt = &latest.call, min(latest.startedAt+wait, c.env.Now()+timeout/2)
	}
	c.latestReads[key] = r
	r.addCleanup(func() {
		if c.latestReads[key] == r {
			delete(c.latestReads, key)
		}
	})
	return r
}

// hasAsked reports whether r may have sent a query to a member or an aggregator.
func (r *read) hasAsked() bool { return r.hasBegun() || r.hot != nil }

// addWaiter passes the result of r to onDone, or ErrUnavailable after timeout.
func (r *read) addWaiter(timeout time.Duration, onDone func(observation)) env.Cancel {
	w := &waiter{onDone: onDone, deadline: r.env.Now() + timeout}
	w.cancelTimeout = r.env.After(timeout, func() {
		r.removeWaiter(w)
		onDone(observation{GetResult: GetResult{Err: r.buildError("timeout")}})
	})
	r.waiters = append(r.waiters, w)
	return func() { r.removeWaiter(w) }
}

// removeWaiter withdraws w, and stops r if no other waiter is left.
func (r *read) removeWaiter(w *waiter) {
	w.cancelTimeout.Stop()
	if r.waiters = slices.DeleteFunc(r.waiters, func(other *waiter) bool { return other == w }); len(r.waiters) == 0 {
		r.stop()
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

// awaitTurn waits for the previous read of the same key, and then for the turn in a burst.
func (r *read) awaitTurn(target *route, onReady func()) {
	previous := r.previous
	r.previous = nil
	if previous == nil || previous.isDone {
		r.awaitMemberTurn(target, onReady)
		return
	}
	r.resume = r.awaitCall(previous, r.previousDueAt, func() { r.awaitMemberTurn(target, onReady) })
}

// awaitCall runs onResume once, after other has ended or at dueAt. It returns a function that
// ends the wait at once.
func (r *read) awaitCall(other *call, dueAt time.Duration, onResume func()) (resume func()) {
	hasResumed := false
	resumeAfter := func(delay time.Duration) {
		if r.isDone {
			return
		}
		r.addCleanup(r.env.After(delay, func() {
			if !hasResumed {
				hasResumed = true
				onResume()
			}
		}))
	}
	resumeAfter(max(dueAt-r.env.Now(), 0))
	resume = func() { resumeAfter(0) }
	other.addCleanup(resume)
	return resume
}
