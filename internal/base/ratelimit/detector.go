package ratelimit

import "time"

// DetectionDuration is how long a RateDetector stays set after its rate was exceeded.
const DetectionDuration = 3 * time.Second

// RateDetector detects that events exceed a rate. The zero RateDetector is not set.
type RateDetector struct {
	events   Bucket
	setUntil time.Duration
}

// CountEvent records an event, and returns IsSet.
func (a *RateDetector) CountEvent(now time.Duration, rate Rate) bool {
	if !a.events.Take(now, rate) {
		a.setUntil = now + DetectionDuration
	}
	return a.IsSet(now)
}

// IsSet reports whether the rate was exceeded within DetectionDuration.
func (a *RateDetector) IsSet(now time.Duration) bool { return now < a.setUntil }
