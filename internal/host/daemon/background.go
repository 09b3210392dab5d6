package daemon

import (
	"context"
	"sync"
	"time"
)

// runInBackground starts task. When the daemon stops, it cancels the context of task and waits for it.
func (h *host) runInBackground(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	h.addRelease(func() error {
		cancel()
		running.Wait()
		return nil
	})
}

// signal wakes a background task from the event loop.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

// notify never blocks.
func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports whether s was notified, or timeout passed, before ctx ended.
func (s signal) wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
		return false
	}
	return true
}

// waitFor reports whether delay passed before ctx ended.
func waitFor(ctx context.Context, delay time.Duration) bool { return signal(nil).wait(ctx, delay) }
