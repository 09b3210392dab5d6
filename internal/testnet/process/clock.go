package process

import (
	"slices"
	"sync"
	"time"
)

// clockOrigin is time zero of a run on one host.
type clockOrigin struct {
	WallTime time.Time
	// Monotonic is the reading of readHostClock, which a step of the host's wall clock does not change.
	Monotonic time.Duration
}

func newClockOrigin(wallTime time.Time) clockOrigin {
	return clockOrigin{WallTime: wallTime.Round(0), Monotonic: readHostClock() + time.Until(wallTime)}
}

// networkClock measures the time since an origin that the runner and all its children share.
type networkClock struct {
	origin clockOrigin
	// localOrigin is the origin on this process's monotonic clock, which needs no system call.
	localOrigin time.Time
}

func newNetworkClock(origin clockOrigin) networkClock {
	// A preemption between the two readings makes a sample late, so the earliest is the best.
	sample := func() time.Time {
		elapsed := readHostClock() - origin.Monotonic
		return time.Now().Add(-elapsed)
	}
	return networkClock{origin, slices.MinFunc([]time.Time{sample(), sample(), sample()}, time.Time.Compare)}
}

func (c networkClock) now() time.Duration { return time.Since(c.localOrigin) }

func (c networkClock) getWallTime() time.Time { return c.origin.WallTime.Add(c.now()) }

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
	return c.network.getWallTime().Add(c.wallOffset)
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
