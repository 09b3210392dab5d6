package ring

import (
	"math"
	"time"

	"pollen.example/pollen/internal/wire"
)

const (
	// These are tags in Config.Extensions.
	restoreGenerationTag = 20
	backupGenerationTag  = 21
	// clockGenerationStep exceeds the number of recoveries that can have followed a known generation.
	clockGenerationStep = 1 << 16
)

// ClockStart is the time zero of the generations and eras that follow the clock.
var ClockStart = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// ChooseClockGeneration returns a generation above known that also outranks the unknown configurations
// before wallTime: the clock in seconds. A clock that is far ahead leaves half of the generations unused.
func ChooseClockGeneration(known uint32, wallTime time.Time) uint32 {
	if seconds := uint32(min(max(0, wallTime.Sub(ClockStart))/time.Second, math.MaxInt32)); seconds > max(known, clockGenerationStep) {
		return seconds
	}
	return known + clockGenerationStep
}

// RestoreGeneration returns the generation that the group chose after its latest restore from backups, or 0.
func (c *Config) RestoreGeneration() (generation uint32) {
	c.Extensions.Get(restoreGenerationTag, wire.Func(func(codec *wire.Codec) { wire.Uint(codec, &generation) }))
	return generation
}

// ReserveRestoreGeneration sets the RestoreGeneration and the ReservedGeneration of a draft.
func (c *Config) ReserveRestoreGeneration(generation uint32) {
	c.SetReservedGeneration(generation)
	c.Extensions = c.Extensions.With(restoreGenerationTag, wire.Func(func(codec *wire.Codec) { wire.Uint(codec, &generation) }))
	c.Extensions = c.Extensions.With(backupGenerationTag, wire.Func(func(codec *wire.Codec) { wire.Uint(codec, &c.Generation) }))
}

// IsRecoveredSince reports whether a recovery may lie between generation and c. The latest restore is none.
func (c *Config) IsRecoveredSince(generation uint32) bool {
	latest := c.Generation
	if latest == c.RestoreGeneration() {
		c.Extensions.Get(backupGenerationTag, wire.Func(func(codec *wire.Codec) { wire.Uint(codec, &latest) }))
	}
	return generation < latest
}

// AwaitsRestoreGeneration reports whether c has reserved its RestoreGeneration, which its successor may take.
func (c *Config) AwaitsRestoreGeneration() bool {
	return c.Generation < c.RestoreGeneration() && c.RestoreGeneration() <= c.ReservedGeneration()
}
