package env_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
)

func TestUtilizationCoversTheLatestInterval(t *testing.T) {
	var meter env.UtilizationMeter
	measure := func(now, idleTime time.Duration) float64 {
		return meter.Measure(now, func() time.Duration { return idleTime })
	}
	require.Zero(t, measure(10*time.Second, time.Hour))
	require.InDelta(t, 0.75, measure(18*time.Second, time.Hour+2*time.Second), 1e-9)
	require.InDelta(t, 0.75, meter.Measure(19*time.Second, nil), 1e-9, "no sample is due")
	require.Zero(t, measure(26*time.Second, 2*time.Hour), "the clock has stopped during a suspension")
}
