package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUtilizationIncludesTheTurnsOfTheLoop(t *testing.T) {
	clock := &manualClock{now: time.Second}
	l, _ := newLoop(t, Options{Clock: clock})
	// The machine seems idle, because its counter is ahead.
	l.machineUtilization.Measure(clock.now, func() time.Duration { return -time.Hour })
	require.Zero(t, l.GetProcessorUtilization())
	require.NoError(t, l.Do(func() { clock.now += 3 * time.Second }))
	clock.now += time.Second
	require.InDelta(t, 0.75, l.GetProcessorUtilization(), 1e-9)
}
