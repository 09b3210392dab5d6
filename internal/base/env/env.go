// Package env defines what a protocol state machine needs from its host. The daemon and the
// simulator implement it, so both drive the same protocol code.
//
// Protocol code is single-threaded: the host runs one callback at a time. Protocol code starts
// no goroutine, reads no clock or random source except these, and never lets map iteration
// order influence its output.
package env

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"
)

// Env supplies time, timers, randomness and a datagram socket.
type Env interface {
	// Now returns monotonic time since an arbitrary origin. It is always positive, and it may
	// stop while the machine is suspended.
	Now() time.Duration
	// WallTime returns the local calendar time, which may be wrong by days.
	WallTime() time.Time
	// After runs callback once, after delay, and never from inside the call to After.
	After(delay time.Duration, callback func()) Cancel
	// Random returns a cryptographically strong generator.
	Random() *rand.Rand
	// Send transmits one datagram. It does not block and does not retain the slice.
	Send(to netip.AddrPort, datagram []byte)
	// GetReceiveDelay returns how long the datagram that is being handled has waited for the
	// processor, or zero if that is unknown.
	GetReceiveDelay() time.Duration
	// GetProcessorUtilization returns the busy share, from 0 to 1, of the cores on which this process may run, or
	// of its event loop if that is higher. It counts all processes, and covers the last few seconds.
	GetProcessorUtilization() float64
	// Logger returns the structured logger of this process.
	Logger() *slog.Logger
}

// Cancel stops a pending operation, so that its callback does not run. It is idempotent.
type Cancel func()

// Stop calls c unless it is nil.
func (c Cancel) Stop() {
	if c != nil {
		c()
	}
}

// IsRecent reports whether eventTime, a value of Env.Now or zero for never, is less than maxAge before now.
func IsRecent(eventTime, now, maxAge time.Duration) bool {
	return eventTime != 0 && now-eventTime < maxAge
}

// AddJitter returns a uniform random duration between 0.75 and 1.25 times interval.
func AddJitter(e Env, interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * (0.75 + e.Random().Float64()/2))
}

// Repeat runs callback after every jittered interval until it is cancelled.
func Repeat(e Env, interval time.Duration, callback func()) Cancel {
	var cancel Cancel
	var tick func()
	tick = func() {
		cancel = e.After(AddJitter(e, interval), tick)
		callback()
	}
	cancel = e.After(AddJitter(e, interval), tick)
	return func() { cancel() }
}
