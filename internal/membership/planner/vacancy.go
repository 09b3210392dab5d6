package planner

import "pollen.example/pollen/internal/format/ring"

// A list is public, so the choice of a candidate for a vacancy must give an attacker little to select. With candidates
// for each slot, it silences exactly the members that a colluder would replace. With one queue for all slots, a
// colluder whose term is nearly over resigns to advance the queue. So slots with similar remaining terms share a queue.
// See journal/vacancy-queues.md.
const (
	slotsPerQueue = 16
	// queueLength suffices for ordinary churn. After an overflow, all vacancies use the reserve in order.
	queueLength = 4
)

// takeReplacement returns the candidate for the vacant slot. The next endingTermCount terms end in this epoch.
func (a *Assignment) takeReplacement(slot, endingTermCount int) (ring.Member, bool) {
	size := a.Next.Size()
	rank := (slot + size - int(a.Next.RotationCursor)%size) % size
	if rank < endingTermCount {
		// Otherwise a resignation would choose between two candidates for the next term.
		return a.takeCandidate(slot)
	}
	member, found := a.takeFromQueue((rank - endingTermCount) / slotsPerQueue)
	if found {
		return member, true
	}
	member, found = a.takeFromReserve()
	if found {
		return member, true
	}
	return a.takeFromSlot(slot)
}

// takeFromQueue returns the first available candidate of queue. The queues are interleaved at the start of the reserve.
func (a *Assignment) takeFromQueue(queue int) (ring.Member, bool) {
	if a.Next.ReserveCursor > 0 {
		return ring.Member{}, false
	}
	queueCount := (a.Next.Size() + slotsPerQueue - 1) / slotsPerQueue
	end := min(a.list.ReserveStart()+queueCount*queueLength, len(a.list.Candidates))
	for index := a.list.ReserveStart() + queue; index < end; index += queueCount {
		member, taken := a.take(index)
		if taken {
			return member, true
		}
	}
	return ring.Member{}, false
}
