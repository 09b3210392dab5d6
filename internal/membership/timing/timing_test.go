package timing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/membership/timing"
)

func TestShortHeartbeatLeavesTimeForRoundTrips(t *testing.T) {
	intervals := timing.NewIntervals(100 * time.Millisecond)
	require.Less(t, intervals.Overdue, intervals.Probe)
	require.Greater(t, intervals.Stall, timing.RoundTimeout)
	require.Greater(t, intervals.Pause, timing.CallTimeout)
	require.Greater(t, intervals.LeaseMargin, timing.CallTimeout)
}

func TestTrackConditionKeepsTheStartOfTheLatestPeriod(t *testing.T) {
	var since time.Duration
	var actual []time.Duration
	for index, holds := range []bool{true, true, false, true} {
		timing.TrackCondition(&since, time.Duration(index+1), holds)
		actual = append(actual, since)
	}
	require.Equal(t, []time.Duration{1, 1, 0, 4}, actual)
}
