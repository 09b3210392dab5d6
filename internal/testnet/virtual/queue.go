package virtual

import "time"

// event is a timer or the arrival of a datagram.
type event struct {
	// callback is nil after cancellation.
	callback func()
	// host is nil for an event of the network itself.
	host *Host
	// monotonicDeadline is the uptime of the host at which a timer is due.
	monotonicDeadline time.Duration
}

func (e *event) fire() {
	callback := e.callback
	e.callback = nil
	callback()
}

type queueEntry struct {
	deadline time.Duration
	sequence uint64
	event    *event
}

func (e *queueEntry) isBefore(other *queueEntry) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && e.sequence < other.sequence
}

// eventQueue is a min-heap that orders equal deadlines by insertion. It avoids container/heap,
// whose interface calls and boxing would be on the path of every simulated event.
type eventQueue struct {
	entries      []queueEntry
	nextSequence uint64
}

const heapArity = 4

func (q *eventQueue) push(deadline time.Duration, e *event) {
	entry := queueEntry{deadline: deadline, sequence: q.nextSequence, event: e}
	q.nextSequence++
	q.entries = append(q.entries, entry)
	index := len(q.entries) - 1
	for index > 0 {
		parent := (index - 1) / heapArity
		if !entry.isBefore(&q.entries[parent]) {
			break
		}
		q.entries[index] = q.entries[parent]
		index = parent
	}
	q.entries[index] = entry
}

// pop removes the earliest entry of a queue that is not empty.
func (q *eventQueue) pop() queueEntry {
	earliest, count := q.entries[0], len(q.entries)-1
	last := q.entries[count]
	index := 0
	for firstChild := 1; firstChild < count; firstChild = index*heapArity + 1 {
		best := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, count); child++ {
			if q.entries[child].isBefore(&q.entries[best]) {
				best = child
			}
		}
		if !q.entries[best].isBefore(&last) {
			break
		}
		q.entries[index] = q.entries[best]
		index = best
	}
	q.entries[index] = last
	q.entries[count] = queueEntry{}
	q.entries = q.entries[:count]
	return earliest
}
