package watch

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
)

const (
	// A Set runs minRunningReads at once, and one more for each that has ended, up to maxRunningReads or the
	// reader's window. The others wait in the Set, where their timeouts have not started.
	minRunningReads, maxRunningReads = 4, 32
)

// startDueReads starts reads while the limits allow. The reads of an unavailable range hold their slots until
// they time out, so no range gets the last quarter of them.
func (s *Set) startDueReads() {
	for limit := min(minRunningReads+s.endedReadCount, maxRunningReads); s.readCount < limit; {
		index, prefix := s.chooseDueRead(limit * 3 / 4)
		if index < 0 {
			return
		}
		w := s.due[index]
		s.due = slices.Delete(s.due, index, index+1)
		w.readPrefix = prefix
		w.startRead()
	}
}

// chooseDueRead returns the index in due of the next read and its range, or -1. It prefers a watch whose latest read
// has not failed, and then the range with the fewest running reads.
func (s *Set) chooseDueRead(rangeLimit int) (bestIndex int, bestPrefix keyspace.Prefix) {
	bestIndex, bestCost := -1, 0
	for index, w := range s.due {
		var prefix keyspace.Prefix
		if route := s.router.FindRoute(w.key); route != nil {
			prefix = route.Config.Prefix
		}
		cost := s.rangeReadCounts[prefix]
		if cost >= rangeLimit {
			continue
		}
		if w.hasReadFailed {
			cost += maxRunningReads
		}
		if (bestIndex < 0 || cost < bestCost) && s.readCount < s.reader.GetReadWindow(w.key) {
			if bestIndex, bestCost, bestPrefix = index, cost, prefix; cost == 0 {
				break
			}
		}
	}
	return bestIndex, bestPrefix
}
