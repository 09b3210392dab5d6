package transport

import (
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// congestedRTT is above the round trip to the nearer peers of any home link without a queue.
	congestedRTT = 400 * time.Millisecond
	// minSlowReplyCount slow replies without a fast one show that the delay is local. That holds for congestionLifetime.
	minSlowReplyCount    = 6
	congestionLifetime   = time.Minute
	saturatedUtilization = 0.8
)

// congestionState detects a standing queue in the local access link. The excess over earlier round trips cannot, because the
// queue may be older than a contact. One fast reply ends the state, so faulty peers cannot cause it while any honest one answers.
type congestionState struct {
	fastAt, slowAt time.Duration
	slowReplyCount int
}

// addRoundTrip ignores the slow replies to a burst of requests that also had a fast one.
func (c *congestionState) addRoundTrip(now, rtt time.Duration) {
	switch {
	case rtt < congestedRTT:
		c.fastAt, c.slowReplyCount = now, 0
	case now-rtt > c.fastAt:
		c.slowAt, c.slowReplyCount = now, c.slowReplyCount+1
	}
}

// IsLinkCongested implements rpc.Transport. A busy local processor suggests that the slow replies come from a general overload.
func (t *Endpoint) IsLinkCongested() bool {
	isSlow := t.congestion.slowReplyCount >= minSlowReplyCount && env.IsRecent(t.congestion.slowAt, t.env.Now(), congestionLifetime)
	return isSlow && t.env.GetProcessorUtilization() < saturatedUtilization
}
