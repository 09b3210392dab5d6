package transport

import "time"

const (
	// A process is stalled after stallCallCount overdue calls without an answer that took under timelyDelay.
	stallCallCount = 8
	timelyDelay    = time.Second
	// stalledRetryInterval then follows the first attempt of a call, and twice that each later one.
	stalledRetryInterval = 3 * time.Second
)

// stallDetector notices that nothing answers in time. The queue may be outside the host, where the load signal
// cannot measure it: replies to retransmitted requests are no samples. More datagrams would only lengthen it.
type stallDetector struct{ overdueCount int }

func (s *stallDetector) isStalled() bool { return s.overdueCount >= stallCallCount }

// recordOverdue counts c once, when its timer finds it unanswered.
func (s *stallDetector) recordOverdue(c *call) {
	if !c.isOverdue && !c.responded && c.attemptCount > 0 && !c.options.IsNamedByRequester {
		c.isOverdue = true
		s.overdueCount++
	}
}

// recordResponse handles the first response to c.
func (s *stallDetector) recordResponse(c *call) {
	if c.respondedAt-c.startedAt < timelyDelay {
		s.overdueCount = 0
	}
}

// postponesRetry reports whether the next attempt of c must wait.
func (s *stallDetector) postponesRetry(c *call, now time.Duration) bool {
	return s.isStalled() && !c.responded && now-c.request.sentAt < stalledRetryInterval*time.Duration(min(c.attemptCount, 2))
}
