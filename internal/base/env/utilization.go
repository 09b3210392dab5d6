package env

import (
	"math"
	"time"
)

const (
	// utilizationInterval is the shortest time between two samples of a UtilizationMeter, and utilizationWindow the
	// time constant of their average. A longer one would let all processes of a machine overshoot together.
	utilizationInterval, utilizationWindow = 2 * time.Second, 5 * time.Second
)

// UtilizationMeter derives Env.GetProcessorUtilization from a cumulative time. It needs no timer.
type UtilizationMeter struct {
	sampledAt, idleTime time.Duration
	utilization         float64
	hasAverage          bool
}

// Measure returns the exponential average of the busy share, or zero before the second sample. It takes a sample
// if one is due. readIdleTime returns the cumulative idle time of the mean core.
func (m *UtilizationMeter) Measure(now time.Duration, readIdleTime func() time.Duration) float64 {
	if IsRecent(m.sampledAt, now, utilizationInterval) {
		return m.utilization
	}
	idleTime, elapsed := readIdleTime(), float64(now-m.sampledAt)
	if m.sampledAt != 0 {
		busyShare, keptShare := min(max(1-float64(idleTime-m.idleTime)/elapsed, 0), 1), 0.0
		if m.hasAverage {
			keptShare = math.Exp(-elapsed / float64(utilizationWindow))
		}
		m.utilization, m.hasAverage = busyShare+keptShare*(m.utilization-busyShare), true
	}
	m.sampledAt, m.idleTime = now, idleTime
	return m.utilization
}
