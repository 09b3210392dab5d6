package overload

import (
	"time"

	"pollen.example/pollen/internal/base/env"
)

// StartTimer runs callback after ExtendTimeout. It reads the signal again at the expiry, and waits
// on if the load has risen since the start.
func StartTimer(e env.Env, signal Signal, timeout time.Duration, wait Wait, callback func()) env.Cancel {
	startedAt := e.Now()
	return startExtensibleTimer(e, func() time.Duration { return startedAt + ExtendTimeout(signal, timeout, wait) - e.Now() }, callback)
}

// signalPollInterval is how soon a timer of StartTrackingTimer notices that the load has fallen.
const signalPollInterval = time.Second

// StartTrackingTimer is StartTimer that also expires earlier if the load falls. The signal varies
// severalfold within seconds, and a long wait would otherwise keep the value of one peak.
func StartTrackingTimer(e env.Env, signal Signal, timeout time.Duration, wait Wait, callback func()) env.Cancel {
	startedAt := e.Now()
	return startExtensibleTimer(e, func() time.Duration {
		elapsed := e.Now() - startedAt
		return min(ExtendTimeout(signal, timeout, wait)-elapsed, max(timeout-elapsed, signalPollInterval))
	}, callback)
}

// startExtensibleTimer runs callback, never from inside the call, once getRemaining is not positive.
func startExtensibleTimer(e env.Env, getRemaining func() time.Duration, callback func()) env.Cancel {
	var cancel env.Cancel
	var handleExpiry func()
	handleExpiry = func() {
		if remaining := getRemaining(); remaining > 0 {
			cancel = e.After(remaining, handleExpiry)
		} else {
			callback()
		}
	}
	cancel = e.After(getRemaining(), handleExpiry)
	return func() { cancel() }
}
