package eventloop

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	"pollen.example/pollen/internal/base/env"
)

type timer struct {
	deadline time.Duration
	// sequence orders timers with equal deadlines.
	sequence uint64
	// callback is nil once the timer has left the heap.
	callback func()
	index    int
}

// After implements env.Env.
func (l *Loop) After(delay time.Duration, callback func()) env.Cancel {
	now := l.Now()
	l.timerCount++
	t := &timer{deadline: now + min(max(delay, 0), math.MaxInt64-now), sequence: l.timerCount, callback: callback}
	heap.Push(&l.timers, t)
	return func() { l.removeTimer(t) }
}

func (l *Loop) removeTimer(t *timer) {
	if t.callback != nil {
		t.callback = nil
		heap.Remove(&l.timers, t.index)
	}
}

func (l *Loop) runDueTimer() bool {
	if len(l.timers) == 0 || l.timers[0].deadline > l.Now() {
		return false
	}
	callback := l.timers[0].callback
	l.removeTimer(l.timers[0])
	callback()
	return true
}

// setWakeTimer follows the earliest deadline, so a cancelled timer causes no wake-up unless it was
// the only one.
func (l *Loop) setWakeTimer() {
	if len(l.timers) > 0 && l.timers[0].deadline != l.wakeAt {
		l.wakeAt = l.timers[0].deadline
		l.wakeTimer.Set(l.wakeAt - l.Now())
	}
}

// timerHeap implements heap.Interface.
type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].deadline, h[j].deadline), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	t := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return t
}
