package collection

import "time"

// writeTimes holds what a client has measured of its latest writes.
type writeTimes struct{}

// UseBroadcast makes c ask all members, each of which needs latency besides the round trip.
func (c *Call) UseBroadcast(latency time.Duration) {
	c.policy = policy{isBroadcast: true, maxBackoffStep: writeBackoffStep, latency: latency}
}
