// Package writequeue decides when each write of one client starts.
package writequeue

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

const (
	// writeWindow limits the bytes of running writes: of each range, and of all that are not stalled.
	writeWindow = 32 << 10
	// stallTimeout is the age at which a running write stops delaying the writes of other ranges.
	stallTimeout = time.Second
	// maxWaitingWrites limits the writes that wait for the window.
	maxWaitingWrites = 1 << 16
)

// flow is the unit of fairness. An owner's blobs do not delay its named records.
type flow struct {
	owner  identity.ID
	isBlob bool
}

// queuedWrite is the claim of one write on the window.
type queuedWrite struct {
	key  keyspace.Key
	size int
	// virtualEnd is the position in the fair order.
	virtualEnd int64
	// prefix and commitWait are those of the route of key, and zero while that is unknown.
	prefix     keyspace.Prefix
	commitWait time.Duration

	queuedAt, startedAt, deadline time.Duration
	// onStart is nil once the write has started or was withdrawn.
	onStart func(error)
}

// Queue starts the writes of a client by self-clocked fair queueing. It fails a write, unsent,
// that has waited too long to finish by its deadline.
type Queue struct {
	env       env.Env
	transport rpc.Transport
	findRoute func(keyspace.Key) *ring.Proof

	// waiting is sorted by virtualEnd.
	waiting, running []*queuedWrite
	// virtualTime is the highest virtualEnd that has started, and flowEnds holds those that are queued.
	virtualTime int64
	flowEnds    map[flow]int64
	// duration is the smoothed running time of a successful write.
	duration     time.Duration
	cancelReview env.Cancel
}

// New returns an empty Queue. findRoute returns the cached route of a key, or nil.
func New(e env.Env, t rpc.Transport, findRoute func(keyspace.Key) *ring.Proof) *Queue {
	return &Queue{env: e, transport: t, findRoute: findRoute, flowEnds: map[flow]int64{}}
}

// Count returns the number of writes that run or wait.
func (q *Queue) Count() int { return len(q.running) + len(q.waiting) }

// Enqueue passes nil to onStart when a write of size bytes, which begins with first at key, may run. The
// returned function withdraws or ends the write.
func (q *Queue) Enqueue(first *record.Record, key keyspace.Key, size int, deadline time.Duration, onStart func(error)) (release func(succeeded bool)) {
	if len(q.waiting) >= maxWaitingWrites {
		cancel := q.env.After(0, func() {
			onStart(fmt.Errorf("%w: %d writes are already waiting", routing.ErrUnavailable, maxWaitingWrites))
		})
		return func(bool) { cancel() }
	}
	source := flow{first.Owner, first.Kind == record.KindBlob}
	w := &queuedWrite{
		key: key, size: size, virtualEnd: max(q.virtualTime, q.flowEnds[source]) + int64(size),
		queuedAt: q.env.Now(), deadline: deadline, onStart: onStart,
	}
	q.flowEnds[source] = w.virtualEnd
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].virtualEnd > w.virtualEnd })
	q.waiting = slices.Insert(q.waiting, index, w)
	q.scheduleReview(0)
	return func(succeeded bool) { q.release(w, succeeded) }
}

func (q *Queue) release(w *queuedWrite, succeeded bool) {
	w.onStart = nil
	if index := slices.Index(q.running, w); index >= 0 {
		q.running = slices.Delete(q.running, index, index+1)
		if succeeded {
			q.duration += (q.env.Now() - w.startedAt - q.duration) / 4
		}
		q.scheduleReview(0)
	}
}

func (q *Queue) scheduleReview(delay time.Duration) {
	q.cancelReview.Stop()
	if len(q.waiting) > 0 {
		q.cancelReview = q.env.After(delay, q.startWrites)
	}
}

func (q *Queue) startWrites() {
	for w := q.findNext(); w != nil; w = q.findNext() {
		now, onStart := q.env.Now(), w.onStart
		w.onStart, q.virtualTime = nil, max(q.virtualTime, w.virtualEnd)
		if q.isTooLate(w) {
			onStart(fmt.Errorf("%w: key %.8s: too little time is left after %s behind other writes", routing.ErrUnavailable, w.key, (now - w.queuedAt).Round(time.Millisecond)))
			continue
		}
		w.startedAt, q.running = now, append(q.running, w)
		onStart(nil)
	}
	if len(q.flowEnds) > 2*len(q.waiting) {
		maps.DeleteFunc(q.flowEnds, func(_ flow, end int64) bool { return end <= q.virtualTime || len(q.waiting) == 0 })
	}
	q.scheduleReview(stallTimeout / 8)
}

// isTooLate reports whether w would probably miss its deadline. A write that has hardly waited runs anyway.
func (q *Queue) isTooLate(w *queuedWrite) bool {
	timeout, needed := w.deadline-w.queuedAt, q.duration*3/2
	// With a shorter timeout, the caller waits only until the write is stored.
	if timeout > w.commitWait {
		needed += w.commitWait
	}
	return w.deadline-q.env.Now() < min(needed, timeout-timeout/8)
}

// findNext returns the first waiting write whose range has space, or nil if the window is full.
func (q *Queue) findNext() *queuedWrite {
	for len(q.waiting) > 0 && q.waiting[0].onStart == nil {
		q.waiting = q.waiting[1:]
	}
	activeBytes, rangeBytes := q.countRunningBytes()
	for _, w := range q.waiting {
		if w.onStart == nil {
			continue
		}
		if activeBytes+w.size > writeWindow {
			break
		}
		if route := q.findRoute(w.key); route != nil {
			w.prefix, w.commitWait = route.Config().Prefix, route.Config().CommitWait()
		}
		if rangeBytes[w.prefix]+w.size <= writeWindow {
			return w
		}
	}
	return nil
}

// countRunningBytes returns the size of the running writes that are not stalled, and of all by range.
func (q *Queue) countRunningBytes() (activeBytes int, rangeBytes map[keyspace.Prefix]int) {
	stallAge := overload.ExtendTimeout(q.transport, stallTimeout+time.Duration(overload.Reply)*q.transport.GetQueueDelay(), overload.Reply)
	rangeBytes = map[keyspace.Prefix]int{}
	for _, w := range q.running {
		rangeBytes[w.prefix] += w.size
		if q.env.Now()-w.startedAt < stallAge {
			activeBytes += w.size
		}
	}
	return activeBytes, rangeBytes
}
