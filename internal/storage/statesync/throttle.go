package statesync

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
)

// The rate of background copies, in records per second, falls from maxCopyRate at a processor utilization of minThrottledUtilization to
// minCopyRate at maxThrottledUtilization. A record takes a small machine a third of a millisecond, so the rate settles without oscillation.
const (
	maxCopyRate, minCopyRate                         = 1200, 100
	minThrottledUtilization, maxThrottledUtilization = 0.3, 0.85
	// throttleBurst is the time of that rate that a copy may use at once.
	throttleBurst = 250 * time.Millisecond
)

// throttle paces the background copies of one peer. At full speed they would fill a core that other peers share.
type throttle struct {
	env    env.Env
	bucket ratelimit.Bucket
	// wakeAt is the expiry of the latest timer.
	wakeAt time.Duration
}

func (t *throttle) getWait() time.Duration { return t.bucket.GetBacklog(t.env.Now()) - throttleBurst }

// startTimer runs callback when getWait is zero. Its callers take turns, so that they do not all wake up for one request.
func (t *throttle) startTimer(callback func()) env.Cancel {
	now := t.env.Now()
	t.wakeAt = max(now+t.getWait(), t.wakeAt+t.computeCost(message.MaxKeyCount))
	return t.env.After(t.wakeAt-now, callback)
}

func (t *throttle) chargeRecords(recordCount int) {
	t.bucket.Charge(t.env.Now(), t.computeCost(recordCount))
}

func (t *throttle) computeCost(recordCount int) time.Duration {
	spareShare := (maxThrottledUtilization - t.env.GetProcessorUtilization()) / (maxThrottledUtilization - minThrottledUtilization)
	if spareShare >= 1 {
		return 0
	}
	rate := minCopyRate + max(spareShare, 0)*(maxCopyRate-minCopyRate)
	return time.Duration(float64(recordCount) / rate * float64(time.Second))
}
