// Package writequeue decides when each write of one client starts.
package writequeue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// totalWindow limits the bytes of the running writes that are not stalled. It fills the default upload limit at the
	// latency of home links. Beyond minWindow, a write starts only while the uplink's queue is below maxUplinkDelay.
	totalWindow, minWindow = 96 << 10, 16 << 10
	maxUplinkDelay         = 50 * time.Millisecond
	// rangeWindow limits the bytes of the running writes of one range, and keeps its forwarders busy. A blob counts
	// blobWeight times there, because forwarders without a pause would refuse the client's other writes.
	rangeWindow, blobWeight = 32 << 10, 2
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
	// claim is what it counts for in rangeWindow.
	claim int
	// virtualEnd is the position in the fair order.
	virtualEnd int64
	// prefix is that of the route of key, and zero while that is unknown.
	prefix keyspace.Prefix

	queuedAt, startedAt, deadline time.Duration
	// expectedDuration is Queue.duration at startedAt.
	expectedDuration time.Duration
	// onStart is nil once the write has started or was withdrawn.
	onStart func(error)
}

// blockedRange holds writes of one range, sorted by virtualEnd.
type blockedRange struct {
	prefix keyspace.Prefix
	writes []*queuedWrite
}

// Queue starts the writes of a client by self-clocked fair queueing. It fails a write, unsent,
// that has waited too long to finish by its deadline.
type Queue struct {
	env       env.Env
	transport rpc.Transport
	findRoute func(keyspace.Key) *ring.Proof

	// waiting is sorted by virtualEnd.
	waiting, running []*queuedWrite
	// blocked holds the writes that have left waiting because their range had no space, so that a
	// range without a quorum costs no time for each of its writes. They return to waiting at unblockAt.
	blocked   []*blockedRange
	unblockAt time.Duration
	// waitingCount counts the writes of waiting and blocked that are not withdrawn.
	waitingCount int
	// virtualTime is the highest virtualEnd that has started, and flowEnds holds those that are queued.
	virtualTime int64
	flowEnds    map[flow]int64
	// duration is the smoothed running time of a successful write.
	duration       time.Duration
	cancelDispatch env.Cancel
}

// New returns an empty Queue. findRoute returns the cached route of a key, or nil.
func New(e env.Env, t rpc.Transport, findRoute func(keyspace.Key) *ring.Proof) *Queue {
	return &Queue{env: e, transport: t, findRoute: findRoute, flowEnds: map[flow]int64{}}
}

// Count returns the number of writes that run or wait.
func (q *Queue) Count() int { return len(q.running) + q.waitingCount }

// Enqueue passes nil to onStart when a write of size bytes, which begins with first at key, may run. The
// returned function withdraws or ends the write.
func (q *Queue) Enqueue(first *record.Record, key keyspace.Key, size int, deadline time.Duration, onStart func(error)) (release func(succeeded bool)) {
	if q.waitingCount >= maxWaitingWrites {
		cancel := q.env.After(0, func() {
			onStart(fmt.Errorf("%w: %d writes are already waiting", routing.ErrUnavailable, maxWaitingWrites))
		})
		return func(bool) { cancel() }
	}
	source, claim := flow{first.Owner, first.Kind == record.KindBlob}, computeClaim(first, size)
	w := &queuedWrite{
		key: key, size: size, claim: claim, virtualEnd: max(q.virtualTime, q.flowEnds[source]) + int64(claim),
		queuedAt: q.env.Now(), deadline: deadline, onStart: onStart,
	}
	q.flowEnds[source] = w.virtualEnd
	q.waiting = insertSorted(q.waiting, w)
	q.waitingCount++
	q.scheduleDispatch(0)
	return func(succeeded bool) { q.release(w, succeeded) }
}

// Continue is Enqueue for a write that has just released its claim, and goes on at once in the range of key.
func (q *Queue) Continue(first *record.Record, key keyspace.Key, size int) (release func(succeeded bool)) {
	w := &queuedWrite{key: key, size: size, claim: computeClaim(first, size), startedAt: q.env.Now(), expectedDuration: q.duration}
	if route := q.findRoute(key); route != nil {
		w.prefix = route.Config().Prefix
	}
	q.running = append(q.running, w)
	return func(succeeded bool) { q.release(w, succeeded) }
}

func computeClaim(first *record.Record, size int) int {
	if first.Kind == record.KindBlob {
		return min(size*blobWeight, rangeWindow*3/4)
	}
	return size
}

func insertSorted(writes []*queuedWrite, w *queuedWrite) []*queuedWrite {
	return slices.Insert(writes, sort.Search(len(writes), func(index int) bool { return writes[index].virtualEnd > w.virtualEnd }), w)
}

// UpdateDuration returns the smoothed duration of a write after one that took sample, and at whose start
// it was expected. It limits the sample, because an outage says nothing about the writes after it.
func UpdateDuration(smoothed, expected, sample time.Duration) time.Duration {
	return smoothed + (min(sample, 2*(expected+stallTimeout))-smoothed)/4
}

func (q *Queue) release(w *queuedWrite, succeeded bool) {
	if w.onStart != nil {
		w.onStart = nil
		q.waitingCount--
	}
	if index := slices.Index(q.running, w); index >= 0 {
		q.running = slices.Delete(q.running, index, index+1)
		if succeeded {
			q.duration = UpdateDuration(q.duration, w.expectedDuration, q.env.Now()-w.startedAt)
		}
		q.scheduleDispatch(0)
	}
}

func (q *Queue) scheduleDispatch(delay time.Duration) {
	q.cancelDispatch.Stop()
	if len(q.waiting)+len(q.blocked) > 0 {
		q.cancelDispatch = q.env.After(delay, q.startWrites)
	}
}

func (q *Queue) startWrites() {
	if q.env.Now() >= q.unblockAt {
		q.unblockWrites()
	}
	// The writes that start now enter the uplink's queue only after this callback.
	activeBytes, _ := q.countRunningBytes()
	window := minWindow
	if q.transport.GetQueueDelay() < maxUplinkDelay {
		window = min(activeBytes+minWindow, totalWindow)
	}
	for w := q.takeNext(window); w != nil; w = q.takeNext(window) {
		q.waitingCount--
		now, onStart := q.env.Now(), w.onStart
		w.onStart, q.virtualTime = nil, max(q.virtualTime, w.virtualEnd)
		if q.isTooLate(w) {
			onStart(fmt.Errorf("%w: key %.8s: too little time is left after %s behind other writes", routing.ErrUnavailable, w.key, (now - w.queuedAt).Round(time.Millisecond)))
			continue
		}
		w.startedAt, w.expectedDuration, q.running = now, q.duration, append(q.running, w)
		onStart(nil)
	}
	if len(q.flowEnds) > 2*q.waitingCount {
		maps.DeleteFunc(q.flowEnds, func(_ flow, end int64) bool { return end <= q.virtualTime || q.waitingCount == 0 })
	}
	q.scheduleDispatch(maxUplinkDelay)
}

// isTooLate reports whether w would probably miss its deadline. A write that has hardly waited runs anyway.
func (q *Queue) isTooLate(w *queuedWrite) bool {
	timeout, needed := w.deadline-w.queuedAt, q.duration*3/2
	return w.deadline-q.env.Now() < min(needed, timeout-timeout/8)
}

// unblockWrites makes the blocked writes look up their routes again, which may have become known or changed.
func (q *Queue) unblockWrites() {
	q.unblockAt = q.env.Now() + stallTimeout
	if len(q.blocked) == 0 {
		return
	}
	for _, blocked := range q.blocked {
		q.waiting = append(q.waiting, blocked.writes...)
	}
	q.blocked = nil
	slices.SortStableFunc(q.waiting, func(a, b *queuedWrite) int { return cmp.Compare(a.virtualEnd, b.virtualEnd) })
}

// takeNext removes the first write whose range has space, and returns it, or nil if the active bytes would exceed window.
func (q *Queue) takeNext(window int) *queuedWrite {
	activeBytes, rangeBytes := q.countRunningBytes()
	for {
		source := q.selectSource(rangeBytes)
		if len(*source) == 0 {
			return nil
		}
		w := (*source)[0]
		if w.onStart != nil && activeBytes+w.size > window {
			return nil
		}
		*source = (*source)[1:]
		if w.onStart == nil {
			continue
		}
		if route := q.findRoute(w.key); route != nil {
			w.prefix = route.Config().Prefix
		}
		if rangeBytes[w.prefix]+w.claim <= rangeWindow {
			return w
		}
		q.blockWrite(w)
	}
}

// selectSource returns waiting, or the writes of a blocked range that has space again if they come first.
func (q *Queue) selectSource(rangeBytes map[keyspace.Prefix]int) *[]*queuedWrite {
	source := &q.waiting
	for _, blocked := range q.blocked {
		if len(blocked.writes) == 0 || rangeBytes[blocked.prefix]+blocked.writes[0].claim > rangeWindow {
			continue
		}
		if len(*source) == 0 || blocked.writes[0].virtualEnd <= (*source)[0].virtualEnd {
			source = &blocked.writes
		}
	}
	return source
}

func (q *Queue) blockWrite(w *queuedWrite) {
	index := slices.IndexFunc(q.blocked, func(blocked *blockedRange) bool { return blocked.prefix == w.prefix })
	if index < 0 {
		index, q.blocked = len(q.blocked), append(q.blocked, &blockedRange{prefix: w.prefix})
	}
	q.blocked[index].writes = insertSorted(q.blocked[index].writes, w)
}

// countRunningBytes returns the size of the running writes that are not stalled, and the claims of all by range.
func (q *Queue) countRunningBytes() (activeBytes int, rangeBytes map[keyspace.Prefix]int) {
	stallAge := overload.ExtendTimeout(q.transport, stallTimeout+time.Duration(overload.Reply)*q.transport.GetQueueDelay(), overload.Reply)
	rangeBytes = map[keyspace.Prefix]int{}
	for _, w := range q.running {
		rangeBytes[w.prefix] += w.claim
		if q.env.Now()-w.startedAt < stallAge {
			activeBytes += w.size
		}
	}
	return activeBytes, rangeBytes
}
