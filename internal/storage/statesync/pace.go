package statesync

import (
	"math"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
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

// Urgency says how much a group depends on a copy.
type Urgency int

const (
	// UrgencyLow leaves the processors and uplinks to lookups.
	UrgencyLow Urgency = iota
	// UrgencyMedium means that the group needs most of its running copies, but has a quorum without those on saturated processors.
	UrgencyMedium
	// UrgencyHigh is not paced.
	UrgencyHigh
)

func (c *rangeCopy) getUrgency() (urgency Urgency) {
	for _, subscriber := range c.subscribers {
		urgency = max(urgency, subscriber.getUrgency())
	}
	return urgency
}

func (c *rangeCopy) isBackground() bool { return c.getUrgency() == UrgencyLow }

func (c *rangeCopy) isPaced() bool {
	return c.getUrgency() < UrgencyHigh && c.service.Env.GetProcessorUtilization() >= minPacedUtilization
}

// computeRate returns the limit in records per second, or zero if there is none. sources are the members to compare the local processor with.
func (c *rangeCopy) computeRate(sources *ring.Config) float64 {
	if !c.isPaced() {
		return 0
	}
	rate, utilization := float64(maxCopyRate), c.service.Env.GetProcessorUtilization()
	if c.isBackground() {
		rate = computeBackgroundRate(utilization)
	}
	// The interpolation is geometric, because a burst does harm long before the average utilization shows it.
	return rate * math.Pow(saturatedCopyRate/rate, computeExcessLevel(utilization, c.service.rankMembers(sources)))
}

// paceRecords charges recordCount records from sources to the peer's copies. It runs callback when the next request is due,
// or the urgency is high.
func (c *rangeCopy) paceRecords(sources *ring.Config, recordCount int, callback func()) env.Cancel {
	e, budget := c.service.Env, &c.service.copyBudget
	if rate := c.computeRate(sources); rate > 0 {
		budget.Charge(e.Now(), time.Duration(float64(recordCount)/rate*float64(time.Second)))
	}
	dueAt := e.Now() + budget.GetBacklog(e.Now())
	var cancel env.Cancel
	var startTimer func()
	startTimer = func() {
		cancel = e.After(min(dueAt-e.Now(), slackCheckInterval), func() {
			if e.Now() < dueAt && c.getUrgency() < UrgencyHigh {
				startTimer()
			} else {
				callback()
			}
		})
	}
	startTimer()
	return func() { cancel() }
}

func computeBackgroundRate(utilization float64) float64 {
	computeRamp := func(low, high float64) float64 { return min(max((utilization-low)/(high-low), 0), 1) }
	return maxCopyRate - computeRamp(minPacedUtilization, maxPacedUtilization)*(maxCopyRate-minCopyRate) -
		computeRamp(minSaturatedUtilization, maxSaturatedUtilization)*(minCopyRate-saturatedCopyRate)
}
