package checkpoint

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ratelimit"
)

// maxRunningAttempts limits the attempts of one hedge that run at once; the oldest gives way.
const maxRunningAttempts = 8

// hedge starts up to attemptCount attempts, until one reports a success. The next one starts when the
// latest is slow or has failed, after delays that grow from firstDelay.
func hedge(h *handoff, attemptCount int, firstDelay time.Duration, start func(attempt int, onResult func(isSuccess bool)) env.Cancel) env.Cancel {
	var attempts [maxRunningAttempts]env.Cancel
	var cancelTimer env.Cancel
	stop := func() {
		cancelTimer.Stop()
		for _, cancel := range attempts {
			cancel.Stop()
		}
	}
	var startAttempt func(attempt int)
	startAttempt = func(attempt int) {
		if attempt == attemptCount {
			return
		}
		isLatest := true
		startNext := func() {
			isLatest = false
			startAttempt(attempt + 1)
		}
		cancelTimer = overload.StartTimer(h.env, h.transport, ratelimit.ComputeBackoff(firstDelay, firstDelay+callTimeout, attempt/2), overload.Reply, startNext)
		attempts[attempt%len(attempts)].Stop()
		attempts[attempt%len(attempts)] = start(attempt, func(isSuccess bool) {
			if isSuccess {
				stop()
			} else if isLatest {
				cancelTimer()
				cancelTimer = h.sync.StartRetryTimer(attempt/2, startNext)
			}
		})
	}
	startAttempt(0)
	return stop
}
