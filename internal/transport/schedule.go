package transport

import (
	"container/heap"
	"time"

	"pollen.example/pollen/internal/env"
)

// schedule runs the timers of all calls on one env timer.
type schedule struct {
	env       env.Env
	onDue     func(*call)
	calls     callHeap
	stopTimer env.Cancel
	wakeAt    time.Duration
}

// set makes onDue run for c at dueAt, instead of at any earlier setting.
func (s *schedule) set(c *call, dueAt time.Duration) {
	c.dueAt = dueAt
	if c.heapIndex < 0 {
		heap.Push(&s.calls, c)
	} else {
		heap.Fix(&s.calls, c.heapIndex)
	}
	s.armTimer()
}

func (s *schedule) remove(c *call) {
	if c.heapIndex >= 0 {
		heap.Remove(&s.calls, c.heapIndex)
	}
	if len(s.calls) == 0 {
		s.stopTimer.Stop()
		s.stopTimer = nil
	}
}

// armTimer only ever moves the timer earlier. One that fires too early finds nothing due.
func (s *schedule) armTimer() {
	if len(s.calls) == 0 || s.stopTimer != nil && s.wakeAt <= s.calls[0].dueAt {
		return
	}
	s.stopTimer.Stop()
	s.wakeAt = s.calls[0].dueAt
	s.stopTimer = s.env.After(max(0, s.wakeAt-s.env.Now()), s.runDueCalls)
}

func (s *schedule) runDueCalls() {
	for now := s.env.Now(); len(s.calls) > 0 && s.calls[0].dueAt <= now; {
		s.onDue(heap.Pop(&s.calls).(*call))
	}
	s.stopTimer.Stop()
	s.stopTimer = nil
	s.armTimer()
}

// callHeap implements heap.Interface, ordered by call.dueAt.
type callHeap []*call

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *callHeap) Push(element any) {
	c := element.(*call)
	c.heapIndex = len(*h)
	*h = append(*h, c)
}

func (h *callHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last], *h, c.heapIndex = nil, (*h)[:last], -1
	return c
}
