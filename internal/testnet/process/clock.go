package process

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/testnet/driver"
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
	network   networkClock
	rateError float64

	mutex           sync.Mutex
	wallOffset      time.Duration
	monotonic, wall stopwatch
}

// stopwatch counts network time, except while it is stopped.
type stopwatch struct {
	// skipped is the total length of the completed stops. stoppedAt is zero while the stopwatch runs.
	skipped, stoppedAt time.Duration
}

func (s *stopwatch) getElapsed(now time.Duration) time.Duration {
	return cmp.Or(s.stoppedAt, now) - s.skipped
}

func (s *stopwatch) setStopped(now time.Duration, isStopped bool) {
	s.skipped, s.stoppedAt = now-s.getElapsed(now), 0
	if isStopped {
		s.stoppedAt = now
	}
}

func (c *machineClock) readLocked(s *stopwatch) time.Duration {
	elapsed := s.getElapsed(c.network.now())
	return elapsed + time.Duration(c.rateError*float64(elapsed))
}

// Now returns the monotonic time.
func (c *machineClock) Now() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readLocked(&c.monotonic)
}

// WallTime returns the calendar time with its offset.
func (c *machineClock) WallTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.network.origin.WallTime.Add(c.readLocked(&c.wall) + c.wallOffset)
}

func (c *machineClock) setWallOffset(offset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wallOffset = offset
}

// setStopped stops clocks, and restarts the others.
func (c *machineClock) setStopped(clocks driver.StoppedClocks) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.network.now()
	c.monotonic.setStopped(now, clocks != driver.NoClockStops)
	c.wall.setStopped(now, clocks == driver.AllClocksStop)
}
