package timebound

import (
	"cmp"
	"slices"
	"time"
)

// The wall clock may differ from the monotonic clock by pauseThreshold, plus the time between two
// observations divided by slewDivisor, before the process assumes that it was suspended.
const (
	pauseThreshold = 500 * time.Millisecond
	slewDivisor    = 2000
)

// Source supplies the local clocks. env.Env implements it.
type Source interface {
	Now() time.Duration
	WallTime() time.Time
}

// Clock holds the bounds of one process, and discards them when it detects a pause.
type Clock struct {
	source Source
	// reading was correct at observedAt, when the wall clock showed observedWallTime.
	reading          Reading
	observedAt       time.Duration
	observedWallTime time.Time
	// pausedAt is when the latest pause was detected.
	pausedAt time.Duration
}

// NewClock returns a Clock that knows no origin.
func NewClock(source Source) *Clock {
	return &Clock{source: source, observedAt: source.Now(), observedWallTime: source.WallTime()}
}

// Read returns the current bounds, the youngest origin first. The result must not be modified.
func (c *Clock) Read() Reading {
	now, wallTime := c.source.Now(), c.source.WallTime()
	elapsed := now - c.observedAt
	if (wallTime.Sub(c.observedWallTime) - elapsed).Abs() > pauseThreshold+elapsed/slewDivisor {
		c.discardBounds()
	}
	c.reading, c.observedAt, c.observedWallTime = c.reading.Advance(elapsed, elapsed), now, wallTime
	return c.reading
}

func (c *Clock) discardBounds() { c.reading, c.pausedAt = nil, c.source.Now() }

// CheckAge discards all bounds if they deny that origin has reached provenAge, which reveals a pause.
func (c *Clock) CheckAge(origin OriginID, provenAge time.Duration) {
	if known, _ := c.Read().Find(origin); provenAge > known.Latest {
		c.discardBounds()
	}
}

// HasPausedSince reports whether the monotonic clock may have stopped after it showed start.
func (c *Clock) HasPausedSince(start time.Duration) bool {
	c.Read()
	return start < c.pausedAt
}

// Narrow adds bounds that were correct when the monotonic clock showed measuredAt. If they contradict
// the known ones, the process has paused, and it discards both.
func (c *Clock) Narrow(added Bounds, measuredAt time.Duration) {
	known, _ := c.Read().Find(added.Origin)
	added = added.Advance(c.observedAt-measuredAt, c.observedAt-measuredAt)
	added.Earliest, added.Latest = max(added.Earliest, known.Earliest), min(added.Latest, known.Latest)
	if added.Earliest > added.Latest {
		c.discardBounds()
		return
	}
	reading := append(slices.DeleteFunc(slices.Clone(c.reading), func(b Bounds) bool { return b.Origin == added.Origin }), added)
	slices.SortStableFunc(reading, func(a, b Bounds) int { return cmp.Compare(a.Earliest, b.Earliest) })
	c.reading = reading[:min(len(reading), MaxOrigins)]
}
