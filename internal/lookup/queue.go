package lookup

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A client runs up to maxRunningReads reads at once, and maxRangeReads of them in one range, so that a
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
		limits = &rangeLimits{reads: newSemaphore(c.env, maxRangeReads)}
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

// permits are the claims of one round of a read on the windows of its range and of the client. The
// methods of the zero value do nothing.
type permits struct {
	signal            overload.Signal
	ofRange, ofClient *permit
}

// acquirePermits fills p, and runs onGranted later, once the range of key and the client have capacity.
func (c *Client) acquirePermits(p *permits, key keyspace.Key, deadline time.Duration, onGranted func()) {
	*p = permits{signal: c.transport}
	acquireOfClient := func() { p.ofClient = c.reads.acquire(deadline, onGranted) }
	if route := c.router.FindRoute(key); route != nil {
		p.ofRange = c.openRange(route).reads.acquire(deadline, acquireOfClient)
	} else {
		acquireOfClient()
	}
}

// reportCongestion handles refusals or a failed round. They slow the reads of other ranges only while the
// load signal, which is a median over many peers, is raised.
func (p *permits) reportCongestion() {
	if p.ofRange.reportCongestion(); p.ofClient != nil && p.signal.GetLoadDelay() > rpc.TimeoutMargin {
		p.ofClient.reportCongestion()
	}
}

// reportRefusals takes the number of members that have refused the round. One may be faulty or slow.
func (p *permits) reportRefusals(refusalCount int) {
	if refusalCount > 1 {
		p.reportCongestion()
	}
}

func (p *permits) release(succeeded bool) {
	p.ofRange.release(succeeded)
	p.ofClient.release(succeeded)
}

// askMembers starts the call of r once its range and the client have capacity.
func (r *read) askMembers() {
	c, call := r.client, r.call
	r.state = readQueued
	c.acquirePermits(&call.permits, call.key, call.deadline, func() {
		call.policy.probeCount = countProbes(c.readCount)
		if route := c.router.FindRoute(call.key); route != nil {
			call.policy.probeCount = min(call.policy.probeCount, max(route.Monitors.Count()/max(c.openRange(route).reads.used, 1), 1))
		}
		call.start(call.delegateToSource)
	})
}
