package process

import (
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/eventloop"
)

const (
	// deliveryTick is the resolution of arrival times. All processes of a machine wake at the same
	// ticks, so they share timer interrupts. Rounding to the nearest tick keeps the mean delay.
	deliveryTick = 4 * time.Millisecond
	// maxDelayedCount limits the datagrams in flight to one process. Further ones are lost.
	maxDelayedCount = 1 << 14
)

// delayQueue holds datagrams until their arrival time. One goroutine may push while another pops.
type delayQueue struct {
	clock     networkClock
	wakeTimer eventloop.WakeTimer

	mutex     sync.Mutex
	datagrams []envelope // sorted by arrival time
}

func newDelayQueue(clock networkClock) *delayQueue {
	return &delayQueue{clock: clock, wakeTimer: eventloop.NewWakeTimer()}
}

func (q *delayQueue) push(datagram envelope) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.datagrams) >= maxDelayedCount {
		return
	}
	index := len(q.datagrams)
	for index > 0 && q.datagrams[index-1].ArrivesAt > datagram.ArrivesAt {
		index--
	}
	for range datagram.CopyCount {
		q.datagrams = slices.Insert(q.datagrams, index, datagram)
	}
	if index == 0 {
		q.wakeTimer.Set(q.computeDelay())
	}
}

// computeDelay returns the time until the first datagram is due.
func (q *delayQueue) computeDelay() time.Duration {
	return q.datagrams[0].ArrivesAt.Round(deliveryTick) - q.clock.now()
}

// pop waits until a datagram is due, or until close.
func (q *delayQueue) pop() (datagram envelope, isOpen bool) {
	for {
		if datagram, isDue := q.popIfDue(); isDue {
			return datagram, true
		}
		if !q.wakeTimer.Wait() {
			return envelope{}, false
		}
	}
}

func (q *delayQueue) popIfDue() (datagram envelope, isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.datagrams) == 0 {
		return envelope{}, false
	}
	if delay := q.computeDelay(); delay > 0 {
		q.wakeTimer.Set(delay)
		return envelope{}, false
	}
	datagram = q.datagrams[0]
	q.datagrams[0], q.datagrams = envelope{}, q.datagrams[1:]
	return datagram, true
}

func (q *delayQueue) close() { q.wakeTimer.Close() }
