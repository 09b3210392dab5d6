package transport

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
)

// The windows count calls, whose replies have up to about 16 KiB each.
// The shared window stays above one call, because many learners that share the same busy sources
// all see queueing delay although their own downlinks are idle.
const (
	minBulkWindow     = 3
	initialBulkWindow = 4
	maxBulkWindow     = 32
	maxSourceWindow   = 4

	// targetQueueDelay is the round-trip time above the minimum that counts as congestion.
	targetQueueDelay = 100 * time.Millisecond
	// A reply that loses more than 1/lossDivisor of its fragments, and more than
	// toleratedLossCount, counts as congestion. Random loss of 5% rarely does.
	lossDivisor        = 4
	toleratedLossCount = 2
	// congestionRunLength is the number of consecutive congested calls that halve the shared
	// window. One slow source among several does not cause such a run.
	congestionRunLength = 4
	// maxSourcePause limits the idle time after a congested call to a source.
	maxSourcePause = time.Second
)

// bulkState is the part of a call that the bulk window uses.
type bulkState struct {
	source *bulkSource
	// started is set once the call holds a slot of its source. counted is set while it also
	// holds one of the shared window.
	started, counted bool
	// queueDelay is the delay of the first response above the minimum, unless isAmbiguous.
	queueDelay               time.Duration
	isAmbiguous              bool
	respondedAt              time.Duration
	fragmentCount, lostCount int
}

func (s *bulkState) isCongested() bool {
	return s.queueDelay > targetQueueDelay || isHeavyLoss(s.lostCount, s.fragmentCount)
}

func isHeavyLoss(lostCount, fragmentCount int) bool {
	return lostCount > max(toleratedLossCount, fragmentCount/lossDivisor)
}

// bulkSource is the window for one peer, which protects that peer's uplink.
type bulkSource struct {
	id                  identity.ID
	window, activeCount int
	waiting             []*call
}

// bulkWindow admits bulk calls under two delay-based AIMD windows: one per source, and a shared
// one that protects the local downlink. Sources take turns.
type bulkWindow struct {
	env     env.Env
	start   func(*call)
	sources []*bulkSource

	window       float64
	activeCount  int
	congestedRun int
	// slowStart doubles the window each round trip until the first congestion.
	slowStart bool
}

func newBulkWindow(e env.Env, start func(*call)) *bulkWindow {
	return &bulkWindow{env: e, start: start, window: initialBulkWindow, slowStart: true}
}

func (w *bulkWindow) findSource(id identity.ID) *bulkSource {
	if index := slices.IndexFunc(w.sources, func(s *bulkSource) bool { return s.id == id }); index >= 0 {
		return w.sources[index]
	}
	return nil
}

func (w *bulkWindow) enqueue(c *call) {
	source := w.findSource(c.peer.id)
	if source == nil {
		source = &bulkSource{id: c.peer.id, window: 1}
		w.sources = append(w.sources, source)
	}
	c.bulk.source = source
	source.waiting = append(source.waiting, c)
	w.startWaiting()
}

func (w *bulkWindow) startWaiting() {
	for w.activeCount < int(w.window) {
		index := slices.IndexFunc(w.sources, func(s *bulkSource) bool { return len(s.waiting) > 0 && s.activeCount < s.window })
		if index < 0 {
			break
		}
		source := w.sources[index]
		w.sources = append(slices.Delete(w.sources, index, index+1), source)
		c := source.waiting[0]
		source.waiting = slices.Delete(source.waiting, 0, 1)
		c.bulk.started, c.bulk.counted = true, true
		source.activeCount++
		w.activeCount++
		w.start(c)
	}
	w.sources = slices.DeleteFunc(w.sources, func(s *bulkSource) bool { return len(s.waiting) == 0 && s.activeCount == 0 })
}

// takeWaiting removes and returns the calls to id that have not started.
func (w *bulkWindow) takeWaiting(id identity.ID) (waiting []*call) {
	if source := w.findSource(id); source != nil {
		waiting, source.waiting = source.waiting, nil
	}
	return waiting
}

// markSilent frees the shared slot of a call whose source does not respond.
func (w *bulkWindow) markSilent(c *call) {
	if c.bulk.counted {
		c.bulk.counted = false
		w.activeCount--
		w.startWaiting()
	}
}

// release frees the slots of a finished call and adapts the windows to its outcome.
func (w *bulkWindow) release(c *call) {
	state, source := &c.bulk, c.bulk.source
	if source == nil {
		return
	}
	if !state.started {
		source.waiting = slices.DeleteFunc(source.waiting, func(other *call) bool { return other == c })
		return
	}
	var pause time.Duration
	if c.answered && !state.isAmbiguous {
		w.adaptSharedWindow(state.isCongested())
		pause = source.adaptWindow(state, w.env.Now()-state.respondedAt)
	} else {
		source.window = 1
	}
	if state.counted {
		state.counted = false
		w.activeCount--
	}
	freeSlot := func() {
		source.activeCount--
		w.startWaiting()
	}
	if pause == 0 {
		freeSlot()
		return
	}
	w.env.After(pause, freeSlot)
	w.startWaiting()
}

func (w *bulkWindow) adaptSharedWindow(isCongested bool) {
	if isCongested {
		if w.congestedRun++; w.congestedRun >= min(congestionRunLength, int(w.window)) {
			w.window, w.congestedRun, w.slowStart = max(minBulkWindow, w.window/2), 0, false
		}
		return
	}
	w.congestedRun = 0
	// Only a window that is in use grows.
	if w.activeCount < int(w.window) {
		return
	}
	increase := 1 / w.window
	if w.slowStart {
		increase = 1
	}
	w.window = min(maxBulkWindow, w.window+increase)
}

// adaptWindow returns the pause before the next call, which is how a window of one call yields.
func (s *bulkSource) adaptWindow(state *bulkState, replyDuration time.Duration) time.Duration {
	switch {
	case !state.isCongested():
		// Behind a reply that takes this long to arrive, a further one would only queue.
		if replyDuration <= 2*targetQueueDelay {
			s.window = min(maxSourceWindow, s.window+1)
		}
	case s.window > 1:
		s.window /= 2
	default:
		return min(2*max(state.queueDelay, targetQueueDelay), maxSourcePause)
	}
	return 0
}
