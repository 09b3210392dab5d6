package overload

import (
	"time"

	"pollen.example/pollen/internal/env"
)

// StartTimer runs callback after ExtendTimeout. It reads the signal again at the expiry, and waits
// on if the load has risen since the start.
func StartTimer(e env.Env, signal Signal, timeout time.Duration, wait Wait, callback func()) env.Cancel {
	startedAt := e.Now()
	var cancel env.Cancel
	var handleExpiry func()
	handleExpiry = func() {
		if remaining := startedAt + ExtendTimeout(signal, timeout, wait) - e.Now(); remaining > 0 {
			cancel = e.After(remaining, handleExpiry)
		} else {
			callback()
		}
	}
	cancel = e.After(ExtendTimeout(signal, timeout, wait), handleExpiry)
	return func() { cancel() }
}
