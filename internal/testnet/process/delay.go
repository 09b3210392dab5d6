package process

import (
	"sync"
	"time"

	"pollen.example/pollen/internal/host/eventloop"
)

const (
	// deliveryTick is the resolution of arrival times. All processes of a machine wake at the same
	// ticks, so they share timer interrupts. Rounding to the nearest tick keeps the mean delay.
	deliveryTick = 4 * time.Millisecond
	// maxDelayedCount limits the datagrams in flight to one process. Further ones are lost.
	maxDelayedCount = 1 << 14
	// maxUnusedCount limits the entries that a delayQueue keeps for reuse.
	maxUnusedCount = 32
)

// delayQueue holds datagrams until their arrival time. One goroutine may push while another pops.
// It reuses its entries, because an allocation is a large part of a short wake-up.
type delayQueue struct {
	clock     networkClock
	wakeTimer eventloop.WakeTimer

	mutex sync.Mutex
	// first and last end a list of count entries, which is sorted by arrival time.
	first, last *delayEntry
	count       int
	unused      []*delayEntry
}

type delayEntry struct {
	envelope
	previous, next *delayEntry
}

func newDelayQueue(clock networkClock) *delayQueue {
	return &delayQueue{clock: clock, wakeTimer: eventloop.NewWakeTimer()}
}

// push copies the payload of datagram.
func (q *delayQueue) push(datagram envelope) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.count >= maxDelayedCount {
		return
	}
	q.count++
	entry := q.takeEntry()
	datagram.payload = append(entry.payload[:0], datagram.payload...)
	*entry = delayEntry{envelope: datagram, previous: q.last}
	for entry.previous != nil && entry.previous.ArrivesAt > datagram.ArrivesAt {
		entry.previous, entry.next = entry.previous.previous, entry.previous
	}
	if entry.next == nil {
		q.last = entry
	} else {
		entry.next.previous = entry
	}
	if entry.previous != nil {
		entry.previous.next = entry
		return
	}
	q.first = entry
	q.wakeTimer.Set(q.computeDelay())
}

func (q *delayQueue) takeEntry() (entry *delayEntry) {
	lastIndex := len(q.unused) - 1
	if lastIndex < 0 {
		return new(delayEntry)
	}
	entry, q.unused = q.unused[lastIndex], q.unused[:lastIndex]
	return entry
}

// computeDelay returns the time until the first datagram is due.
func (q *delayQueue) computeDelay() time.Duration {
	return q.first.ArrivesAt.Round(deliveryTick) - q.clock.now()
}

// pop waits until a datagram is due, or until close. The payload of the result is in buffer.
func (q *delayQueue) pop(buffer []byte) (datagram envelope, isOpen bool) {
	for {
		datagram, isDue := q.popIfDue(buffer)
		if isDue {
			return datagram, true
		}
		if !q.wakeTimer.Wait() {
			return envelope{}, false
		}
	}
}

func (q *delayQueue) popIfDue(buffer []byte) (datagram envelope, isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.first == nil {
		return envelope{}, false
	}
	if delay := q.computeDelay(); delay > 0 {
		q.wakeTimer.Set(delay)
		return envelope{}, false
	}
	datagram = q.first.envelope
	datagram.payload = buffer[:copy(buffer, datagram.payload)]
	q.first.CopyCount--
	if q.first.CopyCount <= 0 {
		q.removeFirst()
	}
	return datagram, true
}

func (q *delayQueue) removeFirst() {
	entry := q.first
	q.count--
	q.first, entry.next = entry.next, nil
	if q.first == nil {
		q.last = nil
	} else {
		q.first.previous = nil
	}
	if len(q.unused) < maxUnusedCount {
		q.unused = append(q.unused, entry)
	}
}

func (q *delayQueue) close() { q.wakeTimer.Close() }
