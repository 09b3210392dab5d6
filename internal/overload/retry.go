package overload

import (
	"time"

	"pollen.example/pollen/internal/env"
)

// retryPollInterval is how soon a waiting retry notices that the retry delay has fallen.
const retryPollInterval = 100 * time.Millisecond

// RetrySignal supplies the retry delay. rpc.Transport implements it.
type RetrySignal interface {
	// GetRetryDelay returns the result of Meter.GetRetryDelay.
	GetRetryDelay() time.Duration
}

// ComputeRetryWait takes the time until a timeout, which is negative after it. It returns zero if a
// retry may start, and else the time after which to ask again.
func ComputeRetryWait(signal RetrySignal, remaining time.Duration) time.Duration {
	if remaining > 0 {
		return remaining
	}
	return min(max(remaining+signal.GetRetryDelay(), 0), retryPollInterval)
}

// StartRetryTimer runs callback after timeout and the retry delay.
func StartRetryTimer(e env.Env, signal RetrySignal, timeout time.Duration, callback func()) env.Cancel {
	dueAt := e.Now() + timeout
	return startExtensibleTimer(e, func() time.Duration { return ComputeRetryWait(signal, dueAt-e.Now()) }, callback)
}
