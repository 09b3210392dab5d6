package eventloop

import (
	"sync"
	"time"
)

// WakeTimer is a one-shot timer for which one goroutine waits. Only calls of Set must be serialized.
type WakeTimer interface {
	// Set replaces the expiry time. A delay that is not positive expires at once.
	Set(delay time.Duration)
	// Wait blocks until the wake timer expires and returns true, or until Close and returns false.
	Wait() (isOpen bool)
	Close()
}

// runtimeWakeTimer is a WakeTimer on a timer of the Go runtime.
type runtimeWakeTimer struct {
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
}

func newRuntimeWakeTimer() WakeTimer {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &runtimeWakeTimer{timer: timer, closed: make(chan struct{})}
}

func (a *runtimeWakeTimer) Set(delay time.Duration) { a.timer.Reset(delay) }

func (a *runtimeWakeTimer) Wait() (isOpen bool) {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *runtimeWakeTimer) Close() { a.closeOnce.Do(func() { close(a.closed) }) }
