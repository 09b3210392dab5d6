package statesync

import (
	"sync"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// The number of concurrent record requests of one transfer.
const (
	initialWindowSize = 4
	maxWindowSize     = 16
)

// toleratedLevel is the level up to which slow replies lengthen the timeout of a copy instead of narrowing
// its window. An overloaded member needs over a second for a batch, so a copy needs many of them at once.
const toleratedLevel = 2

// window adapts the record requests of one transfer to the local downlink, so that replies arrive well
// within their timeout. If no member at all replies while a request times out, that link is the slow one.
type window struct {
	// growth is the size above initialWindowSize. Each level doubles the timeout.
	growth, level            int
	runningCount, replyCount int
	// waiters run when a request has ended.
	waiters []func()
}

func (w *window) isFull() bool { return w.runningCount >= initialWindowSize+w.growth }

// await runs callback after the next request has ended. Its owner must tolerate that also after a cancellation.
func (w *window) await(callback func()) env.Cancel {
	w.waiters = append(w.waiters, callback)
	return func() {}
}

func (w *window) resize(delta int) {
	w.growth = min(max(w.growth+delta, 1-initialWindowSize), maxWindowSize-initialWindowSize)
}

// call is rpc.Transport.Call within the window. options.Timeout is that of level zero.
func (w *window) call(s *Service, to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	level, replyCount, sentAt := w.level, w.replyCount, s.Env.Now()
	options.Timeout = ratelimit.ComputeBackoff(options.Timeout, maxTimeout, level)
	w.runningCount++
	release := sync.OnceFunc(func() {
		for _, waiter := range w.waiters {
			s.Env.After(0, waiter)
		}
		w.runningCount, w.waiters = w.runningCount-1, nil
	})
	cancel := s.Transport.Call(to, m, options, func(reply message.Message, err error) {
		release()
		switch duration := s.Env.Now() - sentAt; {
		case err != nil && w.runningCount == 0 && s.Transport.GetLink(to.ID).LastReceived <= sentAt:
			// The silence of one member says nothing about the link.
		case err != nil && w.replyCount == replyCount:
			w.resize(-1)
			w.level = max(w.level, level+1)
		case err == nil && duration < options.Timeout/4:
			w.resize(1)
			// The earlier timeouts may have been those of dead members.
			if duration < options.Timeout/16 {
				w.level = min(w.level, max(level-1, 0))
			}
		case err == nil && level < toleratedLevel && options.Bulk:
			w.level = max(w.level, level+1)
		case err == nil && duration > options.Timeout/2:
			w.resize(-1)
		}
		if err == nil {
			w.replyCount++
		}
		onReply(reply, err)
	})
	return func() {
		cancel()
		release()
	}
}
