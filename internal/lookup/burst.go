package lookup

import (
	"time"

	"pollen.example/pollen/internal/ring"
)

const (
	// readFanout is the number of members for each forwarder of a single read.
	readFanout = 8
	// With more than burstThreshold reads in progress, a client sends each to a few forwarders
	// only, with burstFanout members each. That spares its uplink and its NAT table.
	burstThreshold = 4
	burstFanout    = 16
	// With more than largeBurstThreshold reads in progress, the uplink is the bottleneck. One read
	// then goes ahead in each group, and the others are one datagram to one forwarder.
	largeBurstThreshold = 48
	// maxLeaderWait limits how long a read waits for the first read of its group.
	maxLeaderWait = 600 * time.Millisecond
	// warmRouteLifetime is how long after a successful call its forwarders count as tested. It is
	// below the lifetime of the transport's cookies, so queries to them need no padding.
	warmRouteLifetime = time.Minute
)

func (r *route) isWarm(now time.Duration) bool {
	return r.failedAt == 0 && isRecent(r.succeededAt, now, warmRouteLifetime)
}

// chooseFanout returns the number of members for each forwarder of a read in target.
func (r *read) chooseFanout(target *route) int {
	switch demand := r.reads.getDemand(); {
	case demand > largeBurstThreshold && target.isWarm(r.env.Now()):
		return ring.MaxGroupSize
	case demand > burstThreshold:
		return burstFanout
	}
	return readFanout
}

// awaitBurstTurn makes the reads of a large burst wait for the first one in their group. They use
// the configuration and the forwarders that this leader finds, but never its votes.
func (r *read) awaitBurstTurn(target *route, onReady func()) {
	switch {
	case r.reads.getDemand() <= largeBurstThreshold:
		onReady()
	case target.isWarm(r.env.Now()):
		r.startPaced(target, onReady)
	case target.leader == nil:
		target.leader = &r.call
		r.addCleanup(func() { target.leader = nil })
		onReady()
	default:
		dueAt := target.leader.startedAt + maxLeaderWait + r.transport.GetQueueDelay()
		r.awaitCall(target.leader, dueAt, func() { r.startPaced(target, onReady) })
	}
}

// startPaced runs onReady later, at the rate at which the anchors of target can forward reads.
func (r *read) startPaced(target *route, onReady func()) {
	interval := forwardCost * time.Duration(target.config.Size()) / time.Duration(max(target.anchors.Count(), 1))
	// The upper bound keeps cancelled reads from adding up.
	delay := min(max(target.pacedUntil+interval-r.env.Now(), 0), maxRunningReads*interval)
	target.pacedUntil = r.env.Now() + delay
	r.addCleanup(r.env.After(delay, onReady))
}
