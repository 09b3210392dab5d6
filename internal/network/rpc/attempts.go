package rpc

// LimitAttempts returns a CallOptions.PostponesRetry for one call, which then sends its request at most attemptCount times.
func LimitAttempts(attemptCount int) func() bool {
	return func() bool {
		attemptCount--
		return attemptCount <= 0
	}
}
