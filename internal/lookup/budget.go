package lookup

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/ratelimit"
)

const (
	minBackoff = 100 * time.Millisecond
	maxBackoff = 2 * time.Second

	// Hedges and retries may ask one member every retryInterval, which is the rate of a client's
	// normal queries, with a burst of retryBurst members. A call that succeeds returns what it
	// took, plus successBonus.
	retryInterval = 125 * time.Millisecond
	retryBurst    = 256
	successBonus  = 2
	// recentSuccessAge is how long a successful call shows that the network or a route works.
	recentSuccessAge = time.Second
)

// computeBackoff returns the jittered delay before retry number attempt, counted from zero.
func computeBackoff(e env.Env, attempt int) time.Duration {
	return env.AddJitter(e, ratelimit.ComputeBackoff(minBackoff, maxBackoff, attempt))
}

// retryBudget limits a client's hedges and retries, which would otherwise prolong an overload.
type retryBudget struct {
	bucket ratelimit.Bucket
	// succeededAt is when the client's latest call succeeded, or zero.
	succeededAt time.Duration
}

func (b *retryBudget) isAvailable(now time.Duration) bool {
	return b.bucket.GetBacklog(now) < retryBurst*retryInterval
}

// charge accounts for queryCount queries. A negative count is a refund.
func (b *retryBudget) charge(now time.Duration, queryCount int) {
	b.bucket.Charge(now, time.Duration(queryCount)*retryInterval)
}
