package ring

import (
	"math"
	"time"
)

const (
	// clockGenerationStep exceeds the number of recoveries that can have followed a known generation.
	clockGenerationStep = 1 << 16
)

// ClockStart is the time zero of the generations and eras that follow the clock.
var ClockStart = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// ChooseClockGeneration returns a generation above known that also outranks the unknown configurations
// before wallTime: the clock in seconds. A clock that is far ahead leaves half of the generations unused.
func ChooseClockGeneration(known uint64, wallTime time.Time) uint64 {
	if seconds := uint64(min(max(0, wallTime.Sub(ClockStart))/time.Second, math.MaxInt32)); seconds > max(known, clockGenerationStep) {
		return seconds
	}
	return known + clockGenerationStep
}
