package env

import "time"

// UtilizationInterval is the shortest time between two samples of a UtilizationMeter.
const UtilizationInterval = 4 * time.Second

// UtilizationMeter derives Env.GetProcessorUtilization from a cumulative time. It needs no timer.
type UtilizationMeter struct {
	sampledAt, idleTime time.Duration
	utilization         float64
}

// Measure returns the busy share of the time between the two latest samples, or zero before the second. It takes a sample
// if one is due. readIdleTime returns the cumulative idle time of the mean core.
func (m *UtilizationMeter) Measure(now time.Duration, readIdleTime func() time.Duration) float64 {
	if IsRecent(m.sampledAt, now, UtilizationInterval) {
		return m.utilization
	}
	idleTime := readIdleTime()
	if m.sampledAt != 0 {
		m.utilization = min(max(1-float64(idleTime-m.idleTime)/float64(now-m.sampledAt), 0), 1)
	}
	m.sampledAt, m.idleTime = now, idleTime
	return m.utilization
}
