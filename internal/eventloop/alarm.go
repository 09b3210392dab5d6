package eventloop

import (
	"sync"
	"time"
)

// Alarm is a one-shot timer for which one goroutine waits. Only calls of Set must be serialized.
type Alarm interface {
	// Set replaces the expiry time. A delay that is not positive expires at once.
	Set(delay time.Duration)
	// Wait blocks until the alarm expires and returns true, or until Close and returns false.
	Wait() (isOpen bool)
	Close()
}

// runtimeAlarm is an Alarm on a timer of the Go runtime.
type runtimeAlarm struct {
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
}

func newRuntimeAlarm() Alarm {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &runtimeAlarm{timer: timer, closed: make(chan struct{})}
}

func (a *runtimeAlarm) Set(delay time.Duration) { a.timer.Reset(delay) }

func (a *runtimeAlarm) Wait() (isOpen bool) {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *runtimeAlarm) Close() { a.closeOnce.Do(func() { close(a.closed) }) }
