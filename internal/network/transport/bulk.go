package transport

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
)

// The windows count calls, whose replies have up to about 16 KiB each.
const (
	initialBulkWindow = 6
	maxBulkWindow     = 32
	// sourceWindow keeps the next reply queued at the source, which paces its own uplink.
	sourceWindow = 2
	// The window shrinks once minLateCount replies in a row are late by maxBulkDelay.
	minLateCount, maxBulkDelay = 3, 50 * time.Millisecond
)

// bulkWindow limits the pending bulk calls, so that their replies do not fill the local downlink.
type bulkWindow struct {
	start           func(*call)
	waiting, active []*call
	size            int
	// lateCount counts the consecutive replies that have met a queue.
	lateCount int
}

func (w *bulkWindow) enqueueCall(c *call) {
	w.waiting = append(w.waiting, c)
	w.startWaiting()
}

// isFull does not count the calls whose sources are silent.
func (w *bulkWindow) isFull() bool {
	return countCalls(w.active, func(c *call) bool { return !c.isSilent }) >= w.size
}

// startWaiting prefers the sources without an active call, and gives a silent or slow one no second call.
func (w *bulkWindow) startWaiting() {
	for sourceLimit := 1; sourceLimit <= sourceWindow && !w.isFull(); {
		index := slices.IndexFunc(w.waiting, func(c *call) bool {
			hasSameSource := func(other *call) bool { return other.contact.ID == c.contact.ID }
			isSaturated := slices.ContainsFunc(w.active, func(other *call) bool { return (other.isSilent || other.peer.isSlowSource) && hasSameSource(other) })
			return !isSaturated && countCalls(w.active, hasSameSource) < sourceLimit
		})
		if index < 0 {
			sourceLimit++
			continue
		}
		c := w.waiting[index]
		w.waiting, w.active = slices.Delete(w.waiting, index, index+1), append(w.active, c)
		w.start(c)
	}
}

// takeWaiting removes and returns the calls to id that have not started.
func (w *bulkWindow) takeWaiting(id identity.ID) (taken []*call) {
	w.waiting = slices.DeleteFunc(w.waiting, func(c *call) bool {
		if c.contact.ID == id {
			taken = append(taken, c)
		}
		return c.contact.ID == id
	})
	return taken
}

func (w *bulkWindow) releaseCall(c *call) {
	isSame := func(other *call) bool { return other == c }
	w.waiting, w.active = slices.DeleteFunc(w.waiting, isSame), slices.DeleteFunc(w.active, isSame)
	w.startWaiting()
}

// addQueueDelay takes the excess of the round trip of a call. Only a queue in the local downlink delays all sources.
func (w *bulkWindow) addQueueDelay(delay time.Duration) {
	w.lateCount++
	switch {
	case delay < maxBulkDelay && w.isFull():
		w.lateCount, w.size = 0, min(w.size+1, maxBulkWindow)
		w.startWaiting()
	case delay < maxBulkDelay:
		w.lateCount = 0
	case w.lateCount >= minLateCount:
		w.size = max(w.size-1, 1)
	}
}

func countCalls(calls []*call, matches func(*call) bool) (count int) {
	for _, c := range calls {
		if matches(c) {
			count++
		}
	}
	return count
}
