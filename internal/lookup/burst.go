package lookup

const (
	// readFanout is the number of members for each forwarder when the client names them.
	readFanout = 8
	// With more than burstThreshold reads in progress, a client delegates each even if it can
	// reach a quorum itself. That spares its uplink and its NAT table.
	burstThreshold = 4
	// A read probes up to maxProbeCount monitors, and a read of a burst one plus its share of burstProbeCount.
	maxProbeCount   = 6
	burstProbeCount = 120
	// A client runs readsPerMonitor reads in one group for each monitor, or minGroupReads if that is more.
	readsPerMonitor = 2
	minGroupReads   = 16
	// A group with at most one directShare-th of its members behind NAT is read directly.
	directShare = 5
)

// choosePath decides whether the read asks the members of target itself or delegates that.
func (r *read) choosePath(target *route) {
	r.policy = readPolicy
	size, isBurst := target.config.Size(), r.countActiveReads() > burstThreshold
	if target.monitors == 0 || !isBurst && r.delegation.early == nil && directShare*(size-target.reachable.Count()) <= size {
		return
	}
	r.policy.savesUpload, r.valueQuota = isBurst, 0
	r.delegation.probeCount = max(min(countProbes(r.updateBurstSize()), target.monitors.Count()/max(target.reads.used, 1)), 1)
}

// updateBurstSize returns the highest number of reads in progress since there were only a few.
func (c *Client) updateBurstSize() int {
	demand := c.countActiveReads()
	if demand <= burstThreshold {
		c.burstSize = 1
	}
	c.burstSize = max(c.burstSize, demand)
	return c.burstSize
}

// countProbes returns how many peers each of callCount simultaneous calls may ask to find a near one.
func countProbes(callCount int) int { return min(1+burstProbeCount/callCount, maxProbeCount) }

// chooseWalkWidth returns the searchOptions.walkWidth of a new search. Reads of one group share theirs.
func (c *Client) chooseWalkWidth() int {
	return countProbes(min(c.updateBurstSize(), 1<<c.router.estimateDepth()))
}

// awaitBurstTurn runs onReady once the monitors of target have capacity for another read.
func (r *read) awaitBurstTurn(target *route, onReady func()) {
	target.reads.env, target.reads.capacity = r.env, max(readsPerMonitor*target.monitors.Count(), minGroupReads)
	r.acquire(&target.reads, 1, onReady)
}
