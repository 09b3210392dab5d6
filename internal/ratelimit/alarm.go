package ratelimit

import "time"

// AlarmDuration is how long an Alarm stays set after its rate was exceeded.
const AlarmDuration = 3 * time.Second

// Alarm detects that events exceed a rate. The zero Alarm is not set.
type Alarm struct {
	events   Bucket
	setUntil time.Duration
}

// CountEvent records an event, and returns IsSet.
func (a *Alarm) CountEvent(now time.Duration, rate Rate) bool {
	if !a.events.Take(now, rate) {
		a.setUntil = now + AlarmDuration
	}
	return a.IsSet(now)
}

// IsSet reports whether the rate was exceeded within AlarmDuration.
func (a *Alarm) IsSet(now time.Duration) bool { return now < a.setUntil }
