package fanout

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// maxLoadExtension leaves a lookup time for several attempts at any load.
	maxLoadExtension = 1500 * time.Millisecond
	// timerResolution lets requests with similar due times share one wake-up.
	timerResolution = 10 * time.Millisecond

	minBackoff = 100 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// ComputeBackoff returns the jittered delay before retry number attempt, counted from zero.
func ComputeBackoff(e env.Env, attempt int) time.Duration {
	return env.AddJitter(e, ratelimit.ComputeBackoff(minBackoff, maxBackoff, attempt))
}

// Request is the wait for one reply. It is pending until it ends or becomes overdue.
type Request struct {
	dueAt     time.Duration
	isPending bool
}

// IsPending reports whether the reply is still expected. It is false for a nil Request.
func (r *Request) IsPending() bool { return r != nil && r.isPending }

// End stops the wait. It does nothing for a nil Request.
func (r *Request) End() {
	if r != nil {
		r.isPending = false
	}
}

// Hedger times the requests of one operation, and wakes the operation when one becomes overdue. It
// extends each timeout by the load signal, which it reads again at the expiry.
type Hedger struct {
	env       env.Env
	signal    overload.Signal
	onOverdue func()
	requests  []*Request
	// wakeAt is the time of the timer, or zero.
	wakeAt     time.Duration
	cancelWake env.Cancel
	isStopped  bool
}

// NewHedger returns a Hedger that runs onOverdue after requests have become overdue.
func NewHedger(e env.Env, signal overload.Signal, onOverdue func()) *Hedger {
	return &Hedger{env: e, signal: signal, onOverdue: onOverdue}
}

// Add starts the wait for a reply that takes at most timeout in a network without load.
func (h *Hedger) Add(timeout time.Duration) *Request {
	r := &Request{dueAt: h.env.Now() + timeout, isPending: true}
	h.requests = append(h.requests, r)
	h.scheduleWake(r.dueAt + ComputeLoadExtension(h.signal))
	return r
}

// Shorten makes r overdue after timeout, unless it would be sooner.
func (h *Hedger) Shorten(r *Request, timeout time.Duration) {
	r.dueAt = min(r.dueAt, h.env.Now()+timeout)
	if r.isPending {
		h.scheduleWake(r.dueAt + ComputeLoadExtension(h.signal))
	}
}

// CountPending returns the number of pending requests.
func (h *Hedger) CountPending() int {
	h.requests = slices.DeleteFunc(h.requests, func(r *Request) bool { return !r.isPending })
	return len(h.requests)
}

// Stop cancels the timer. The requests keep their state.
func (h *Hedger) Stop() {
	h.isStopped = true
	h.cancelWake.Stop()
}

// ComputeLoadExtension returns what a Hedger adds to each timeout at the current load.
func ComputeLoadExtension(signal overload.Signal) time.Duration {
	return min(overload.ExtendTimeout(signal, 0, overload.Reply), maxLoadExtension)
}

func (h *Hedger) scheduleWake(at time.Duration) {
	at = (at + timerResolution - 1).Truncate(timerResolution)
	if !h.isStopped && (h.wakeAt == 0 || at < h.wakeAt) {
		h.cancelWake.Stop()
		h.wakeAt, h.cancelWake = at, h.env.After(max(at-h.env.Now(), 0), h.expireRequests)
	}
}

func (h *Hedger) expireRequests() {
	h.wakeAt = 0
	pendingCount, extension := h.CountPending(), ComputeLoadExtension(h.signal)
	var nextAt time.Duration
	for _, r := range h.requests {
		dueAt := r.dueAt + extension
		r.isPending = dueAt > h.env.Now()
		if r.isPending && (nextAt == 0 || dueAt < nextAt) {
			nextAt = dueAt
		}
	}
	if nextAt != 0 {
		h.scheduleWake(nextAt)
	}
	if h.CountPending() < pendingCount {
		h.onOverdue()
	}
}

// LimitPadding removes the padding from a request while the uplink is busy. The receiver then
// needs one round trip to verify the local address, which is faster than a longer queue.
func LimitPadding(t rpc.Transport, options rpc.CallOptions) rpc.CallOptions {
	if t.GetQueueDelay() > 0 {
		options.ReplySize = 0
	}
	return options
}
