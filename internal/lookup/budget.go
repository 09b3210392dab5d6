package lookup

import (
	"time"

	"pollen.example/pollen/internal/env"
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
	return env.AddJitter(e, min(minBackoff<<min(attempt, 8), maxBackoff))
}

// retryBudget is a leaky bucket that keeps a client's hedges and retries from feeding an overload.
type retryBudget struct {
	emptyAt time.Duration
	// succeededAt is when the client's latest call succeeded, or zero.
	succeededAt time.Duration
}

func (b *retryBudget) isAvailable(now time.Duration) bool {
	return b.emptyAt-now < retryBurst*retryInterval
}

// charge accounts for queryCount queries. A negative count is a refund.
func (b *retryBudget) charge(now time.Duration, queryCount int) {
	b.emptyAt = max(b.emptyAt, now) + time.Duration(queryCount)*retryInterval
}

// semaphore admits weighted operations in order of arrival.
type semaphore struct {
	env            env.Env
	capacity, used int
	waiting        []*permit
	isScheduled    bool
}

// permit is one operation's claim on a semaphore.
type permit struct {
	weight                int
	onGranted             func()
	isGranted, isReleased bool
}

// acquire runs onGranted later, once weight fits. It returns the function that releases or
// withdraws the claim, or nil if too many operations wait.
func (s *semaphore) acquire(weight int, onGranted func()) (release env.Cancel) {
	if len(s.waiting) >= maxWaitingCalls {
		return nil
	}
	p := &permit{weight: min(weight, s.capacity), onGranted: onGranted}
	s.waiting = append(s.waiting, p)
	s.scheduleGrants()
	return func() {
		if p.isGranted && !p.isReleased {
			s.used -= p.weight
		}
		p.isReleased, p.onGranted = true, nil
		s.scheduleGrants()
	}
}

func (s *semaphore) scheduleGrants() {
	if !s.isScheduled && len(s.waiting) > 0 {
		s.isScheduled = true
		s.env.After(0, s.grant)
	}
}

func (s *semaphore) grant() {
	for len(s.waiting) > 0 && (s.waiting[0].isReleased || s.used+s.waiting[0].weight <= s.capacity) {
		p := s.waiting[0]
		s.waiting = s.waiting[1:]
		if !p.isReleased {
			p.isGranted, s.used = true, s.used+p.weight
			p.onGranted()
		}
	}
	s.isScheduled = false
}

// getDemand returns the weight in use plus the number of waiting operations.
func (s *semaphore) getDemand() int { return s.used + len(s.waiting) }
