package statesync

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
)

// The rates are in records per second. A record takes a small machine a third of a millisecond.
const (
	// The rate of background copies falls from maxCopyRate to minCopyRate between these processor utilizations.
	maxCopyRate, minCopyRate                 = 600, 100
	minPacedUtilization, maxPacedUtilization = 0.3, 0.85
	// A dozen copies at minCopyRate can saturate a core that they share. So between these utilizations, the rate
	// falls further to saturatedCopyRate.
	saturatedCopyRate                                = 20
	minSaturatedUtilization, maxSaturatedUtilization = 0.92, 0.98
	// slackCheckInterval limits the time for which a waiting copy overlooks that its group has lost its slack.
	slackCheckInterval = 2 * time.Second
)

func (c *rangeCopy) isBackground() bool {
	return !slices.ContainsFunc(c.subscribers, func(s *copySubscriber) bool { return s.hasSlack == nil || !s.hasSlack() })
}

// paceRecords charges recordCount records to the peer's background copies. It runs callback when the next request is due,
// or the copy is no longer in the background.
func (c *rangeCopy) paceRecords(recordCount int, callback func()) env.Cancel {
	e, budget := c.service.Env, &c.service.copyBudget
	if utilization := e.GetProcessorUtilization(); utilization >= minPacedUtilization {
		budget.Charge(e.Now(), time.Duration(float64(recordCount)/computeCopyRate(utilization)*float64(time.Second)))
	}
	dueAt := e.Now() + budget.GetBacklog(e.Now())
	var cancel env.Cancel
	var startTimer func()
	startTimer = func() {
		cancel = e.After(min(dueAt-e.Now(), slackCheckInterval), func() {
			if e.Now() < dueAt && c.isBackground() {
				startTimer()
			} else {
				callback()
			}
		})
	}
	startTimer()
	return func() { cancel() }
}

func computeCopyRate(utilization float64) float64 {
	computeRamp := func(low, high float64) float64 { return min(max((utilization-low)/(high-low), 0), 1) }
	return maxCopyRate - computeRamp(minPacedUtilization, maxPacedUtilization)*(maxCopyRate-minCopyRate) -
		computeRamp(minSaturatedUtilization, maxSaturatedUtilization)*(minCopyRate-saturatedCopyRate)
}
