package env_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
)

func TestUtilizationAveragesTheLatestSeconds(t *testing.T) {
	var meter env.UtilizationMeter
	measure := func(now, idleTime time.Duration) float64 {
		return meter.Measure(now, func() time.Duration { return idleTime })
	}
	require.Zero(t, measure(10*time.Second, time.Hour))
	require.InDelta(t, 0.75, measure(18*time.Second, time.Hour+2*time.Second), 1e-9)
	require.InDelta(t, 0.75, meter.Measure(19*time.Second, nil), 1e-9, "no sample is due")
	require.InDelta(t, 0.83, measure(20*time.Second, time.Hour+2*time.Second), 0.01, "two saturated seconds")
	require.InDelta(t, 0, measure(80*time.Second, 2*time.Hour), 0.001, "the clock has stopped during a suspension")
}
