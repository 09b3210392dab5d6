package eventloop

import (
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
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

func TestJobsOfLowerPriorityLeaveTheProcessorIdle(t *testing.T) {
	cores := []cpu.TimesStat{{User: 1, Nice: 8, Idle: 1}, {User: 7, Iowait: 3}}
	require.Equal(t, 6*time.Second, computeIdleTime(cores, true))
	require.Equal(t, 2*time.Second, computeIdleTime(cores, false))
}
