package statesync

import (
	"slices"
	"time"
)

// The rates are in records per second. A record takes a small machine a third of a millisecond.
const (
	// The rate of background copies falls from maxCopyRate to minCopyRate between these processor utilizations.
	maxCopyRate, minCopyRate                 = 600, 100
	minPacedUtilization, maxPacedUtilization = 0.3, 0.85
	// A dozen copies at minCopyRate can saturate a core that they share. So between these utilizations, background copies
	// slow down to saturatedCopyRate, and those of a group without slack to minCopyRate.
	saturatedCopyRate                                = 20
	minSaturatedUtilization, maxSaturatedUtilization = 0.92, 0.98
)

func (c *rangeCopy) isBackground() bool {
	return !slices.ContainsFunc(c.subscribers, func(s *copySubscriber) bool { return s.hasSlack == nil || !s.hasSlack() })
}

// chargeRecords adds recordCount records to the budget of the peer's copies, and returns the wait before the next request.
func (c *rangeCopy) chargeRecords(recordCount int) time.Duration {
	if slices.ContainsFunc(c.subscribers, func(s *copySubscriber) bool { return s.hasSlack == nil }) {
		return 0
	}
	s := c.service
	seconds := float64(recordCount) * computeSecondsPerRecord(s.Env.GetProcessorUtilization(), c.isBackground())
	s.copyBudget.Charge(s.Env.Now(), time.Duration(seconds*float64(time.Second)))
	return s.copyBudget.GetBacklog(s.Env.Now())
}

func computeSecondsPerRecord(utilization float64, isBackground bool) float64 {
	computeRamp := func(low, high float64) float64 { return min(max((utilization-low)/(high-low), 0), 1) }
	saturation := computeRamp(minSaturatedUtilization, maxSaturatedUtilization)
	if !isBackground || utilization < minPacedUtilization {
		return saturation / minCopyRate
	}
	return 1 / (maxCopyRate - computeRamp(minPacedUtilization, maxPacedUtilization)*(maxCopyRate-minCopyRate) - saturation*(minCopyRate-saturatedCopyRate))
}
