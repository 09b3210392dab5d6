package lookup

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
)

const (
	// maxRunningTimeQueries limits the queries of a timeQueryPool that are younger than timeQueryStall.
	maxRunningTimeQueries = 4
	timeQueryStall        = 500 * time.Millisecond
)

// timeQueryPool lets any number of operations share a few time queries. Each gets the first result of
// a query that began after it, from whichever group. After timeQueryStall, it starts one in its own group.
type timeQueryPool struct {
	client *Client

	// waiters is sorted by serial.
	waiters     []*timeWaiter
	running     []*sharedTimeQuery
	lastSerial  uint64
	cancelCheck env.Cancel
}

type timeWaiter struct {
	serial              uint64
	key                 keyspace.Key
	arrivedAt, deadline time.Duration
	cancelTimeout       env.Cancel
	// onDone is nil once the waiter has ended.
	onDone func(timeSample, error)
}

// sharedTimeQuery serves the waiters up to lastSerial. It asks the group of the key of initiator.
type sharedTimeQuery struct {
	initiator  *timeWaiter
	lastSerial uint64
	startedAt  time.Duration
	cancel     env.Cancel
}

// awaitSample passes the result of a query that begins after the call to onDone.
func (p *timeQueryPool) awaitSample(key keyspace.Key, deadline time.Duration, onDone func(timeSample, error)) env.Cancel {
	p.lastSerial++
	w := &timeWaiter{serial: p.lastSerial, key: key, arrivedAt: p.client.env.Now(), deadline: deadline, onDone: onDone}
	p.waiters = append(p.waiters, w)
	p.startQueries()
	// A query of w has the same deadline and a more specific error, so its timer comes first.
	w.cancelTimeout = p.client.env.After(deadline-p.client.env.Now(), func() {
		w.finish(timeSample{}, fmt.Errorf("%w: key %.8s: timeout while asking for the network time", ErrUnavailable, key))
	})
	return func() {
		w.onDone = nil
		w.cancelTimeout()
	}
}

// awaitSampleOfAnyGroup is awaitSample for a key that only selects a group. While no result comes, it
// adds the groups of the other quarters of the ring, at doubling intervals.
func (p *timeQueryPool) awaitSampleOfAnyGroup(key keyspace.Key, deadline time.Duration, onDone func(timeSample, error)) env.Cancel {
	var cancels []env.Cancel
	stop := func() {
		for _, cancel := range cancels {
			cancel()
		}
	}
	finish := func(sample timeSample, err error) {
		stop()
		onDone(sample, err)
	}
	cancels = append(cancels, p.awaitSample(key, deadline, finish))
	for index, flippedBits := range []byte{0x80, 0x40, 0xc0} {
		other := key
		other[0] ^= flippedBits
		cancels = append(cancels, p.client.env.After(2*timeQueryStall<<index, func() {
			if route := p.client.router.FindRoute(key); route == nil || !route.Config.Prefix.Contains(other) {
				cancels = append(cancels, p.awaitSample(other, deadline, finish))
			}
		}))
	}
	return stop
}

func (w *timeWaiter) finish(sample timeSample, err error) {
	if onDone := w.onDone; onDone != nil {
		w.onDone = nil
		w.cancelTimeout()
		onDone(sample, err)
	}
}

// startQueries stops the queries that nobody waits for, and starts those that the limit allows.
func (p *timeQueryPool) startQueries() {
	for len(p.waiters) > 0 && p.waiters[0].onDone == nil {
		p.waiters = p.waiters[1:]
	}
	now, recentCount, servedSerial := p.client.env.Now(), 0, uint64(0)
	p.running = slices.DeleteFunc(p.running, func(q *sharedTimeQuery) bool {
		if len(p.waiters) == 0 || q.lastSerial < p.waiters[0].serial {
			q.cancel()
			return true
		}
		if now-q.startedAt < timeQueryStall {
			recentCount, servedSerial = recentCount+1, q.lastSerial
		}
		return false
	})
	if recentCount < maxRunningTimeQueries {
		isUnserved := func(w *timeWaiter) bool {
			return w.onDone != nil && (w.serial > servedSerial || now-w.arrivedAt >= timeQueryStall) && !p.isQueryingGroupOf(w)
		}
		if index := slices.IndexFunc(p.waiters, isUnserved); index >= 0 {
			p.startQuery(p.waiters[index])
		}
	}
	if p.cancelCheck == nil && len(p.waiters) > 0 {
		p.cancelCheck = p.client.env.After(timeQueryStall/4, func() {
			p.cancelCheck = nil
			p.startQueries()
		})
	}
}

// isQueryingGroupOf reports whether a query that serves w runs in the group of its key.
func (p *timeQueryPool) isQueryingGroupOf(w *timeWaiter) bool {
	route := p.client.router.FindRoute(w.key)
	return slices.ContainsFunc(p.running, func(q *sharedTimeQuery) bool {
		return q.lastSerial >= w.serial && (q.initiator == w || route != nil && route.Config.Prefix.Contains(q.initiator.key))
	})
}

func (p *timeQueryPool) startQuery(initiator *timeWaiter) {
	q := &sharedTimeQuery{initiator: initiator, lastSerial: p.lastSerial, startedAt: p.client.env.Now()}
	p.running = append(p.running, q)
	q.cancel = p.client.sampleNetworkTime(initiator.key, initiator.deadline, func(sample timeSample, err error) {
		p.running = slices.DeleteFunc(p.running, func(other *sharedTimeQuery) bool { return other == q })
		initiator.finish(sample, err)
		// A callback may add and remove waiters.
		for _, w := range p.waiters {
			if err == nil && w.serial <= q.lastSerial {
				w.finish(sample, nil)
			}
		}
		p.waiters = slices.DeleteFunc(p.waiters, func(w *timeWaiter) bool { return w.onDone == nil })
		p.startQueries()
	})
}
