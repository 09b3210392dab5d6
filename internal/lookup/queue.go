package lookup

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/routing"
)

const (
	// A client runs maxRunningReads reads at once, and maxRangeReads of them in one range, so that a
	// range without a quorum cannot delay the others. At most maxReads run or wait.
	maxRunningReads = 256
	maxRangeReads   = 40
	maxReads        = 1 << 16
	// maxRanges limits the ranges whose limits a client remembers.
	maxRanges = 1024
	// The reads of a burst share burstProbeCount probes beyond one each, to spare the uplink and the NAT table.
	burstProbeCount = 120
)

// rangeLimits holds what the calls of one client may spend on one range.
type rangeLimits struct {
	reads  semaphore
	hedges ratelimit.Bucket
	// failedAt is when a read last ended a round without a quorum, or zero.
	failedAt time.Duration
}

func (c *Client) openRange(route *routing.Route) *rangeLimits {
	limits, found := c.ranges.Get(route.Config.Prefix)
	if !found {
		limits = &rangeLimits{reads: semaphore{env: c.env, capacity: maxRangeReads}}
		c.ranges.Add(route.Config.Prefix, limits)
	}
	return limits
}

func (c *Client) hasFailedRecently(route *routing.Route) bool {
	return env.IsRecent(c.openRange(route).failedAt, c.env.Now(), failureMemory)
}

// countProbes returns how many peers each of callCount simultaneous calls may ask to find a near one.
func countProbes(callCount int) int { return min(1+burstProbeCount/max(callCount, 1), maxProbeCount) }

// chooseSearchWidth returns the width of a new search. The reads of one group share theirs.
func (c *Client) chooseSearchWidth() int {
	searchCount := min(c.readCount, 1<<c.router.EstimateDepth())
	return (countProbes(searchCount)*routing.MaxWidth + maxProbeCount - 1) / maxProbeCount
}

// askMembers starts the call of r once its range and the client have capacity.
func (r *read) askMembers() {
	c, call := r.client, r.call
	r.state = readQueued
	maxProbes := maxProbeCount
	acquire := func() {
		call.addCleanup(c.reads.acquire(call.deadline, func() {
			call.policy.probeCount = min(countProbes(c.readCount), maxProbes)
			call.start(call.delegateToSource)
		}))
	}
	route := c.router.FindRoute(call.key)
	if route == nil {
		acquire()
		return
	}
	reads := &c.openRange(route).reads
	call.addCleanup(reads.acquire(call.deadline, func() {
		maxProbes = max(route.Monitors.Count()/reads.used, 1)
		acquire()
	}))
}
