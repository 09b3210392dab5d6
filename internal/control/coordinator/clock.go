package coordinator

import (
	"slices"
	"time"
)

const (
	minClockSamples = 3
	maxClockSamples = 255
)

// peerClocks holds the latest clock readings of probed members. Each is relative to the monotonic
// clock, so that a step of the supervisor's wall clock shows at once.
type peerClocks struct {
	// startTimes are the Unix times, in seconds, at which the monotonic clock was zero.
	startTimes []float64
}

func computeStartTime(unixMilliseconds float64, now time.Duration) float64 {
	return unixMilliseconds/1000 - now.Seconds()
}

func (c *peerClocks) addSample(unixMilliseconds uint64, now time.Duration) {
	c.startTimes = append(c.startTimes, computeStartTime(float64(unixMilliseconds), now))
	c.startTimes = c.startTimes[max(0, len(c.startTimes)-maxClockSamples):]
}

// estimateOffset returns the seconds by which wallTime is ahead of the median member, or nil if that is unknown.
func (c *peerClocks) estimateOffset(wallTime time.Time, now time.Duration) *float64 {
	if len(c.startTimes) < minClockSamples {
		return nil
	}
	median := slices.Sorted(slices.Values(c.startTimes))[len(c.startTimes)/2]
	return new(computeStartTime(float64(wallTime.UnixMilli()), now) - median)
}
