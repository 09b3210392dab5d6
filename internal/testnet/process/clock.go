package process

import (
	"sync"
	"time"
)

// networkClock measures the time since an origin that the runner and all its children share.
type networkClock struct{ origin time.Time }

// newNetworkClock attaches a monotonic reading to origin, which loses it in a pipe.
func newNetworkClock(origin time.Time) networkClock {
	now := time.Now()
	return networkClock{origin: now.Add(origin.Sub(now))}
}

func (c networkClock) now() time.Duration { return time.Since(c.origin) }

// machineClock is the clock that the product sees. It implements eventloop.Clock.
type machineClock struct {
	network networkClock

	mutex      sync.Mutex
	wallOffset time.Duration
	// skipped is the total time for which the monotonic clock has been stopped.
	skipped time.Duration
	// stoppedAt is the network time at which the monotonic clock stopped, or zero while it runs.
	stoppedAt time.Duration
}

// Now returns the monotonic time.
func (c *machineClock) Now() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stoppedAt != 0 {
		return c.stoppedAt - c.skipped
	}
	return c.network.now() - c.skipped
}

// WallTime returns the calendar time with its offset.
func (c *machineClock) WallTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Now().Add(c.wallOffset)
}

func (c *machineClock) setWallOffset(offset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wallOffset = offset
}

// setStopped stops or restarts the monotonic clock.
func (c *machineClock) setStopped(isStopped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.network.now()
	if c.stoppedAt != 0 {
		c.skipped += now - c.stoppedAt
	}
	c.stoppedAt = 0
	if isStopped {
		c.stoppedAt = now
	}
}
