package lookup

import (
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A call whose fastest reply takes longer than overloadRTT extends its timeouts.
	overloadRTT = 300 * time.Millisecond
	// congestionDelay extends the timeouts of a call that has seen a sign of an overload. It is above
	// the time for which members queue the queries that they admit.
	congestionDelay = 400 * time.Millisecond
	// maxImmediateBusyCount is the number of busy forwarders that a read replaces without a backoff.
	maxImmediateBusyCount = 4
	// minSilentCount is the lowest number of overdue members that can be a sign of an overload.
	minSilentCount = 8
)

// extendDueTime postpones dueAt, unless it is zero, during an overload, which hedges would prolong.
// Faulty members cannot feign that even the fastest reply was late.
func (c *call) extendDueTime(dueAt time.Duration) time.Duration {
	switch {
	case dueAt != 0 && c.fastestReply >= overloadRTT+c.policy.latency:
		return dueAt + 2*c.fastestReply
	case dueAt != 0 && c.isCongested:
		return dueAt + congestionDelay
	}
	return dueAt
}

// isMostlySilent reports whether more than twice as many members are overdue as have voted.
func (c *call) isMostlySilent() bool {
	silentCount := 0
	for _, member := range c.members {
		if member.dueAt != 0 && member.dueAt <= c.env.Now() {
			silentCount++
		}
	}
	return silentCount >= minSilentCount && silentCount > 2*c.target.voted.Count()
}

// handleBusy ends the exchange unless its votes will follow. A delegation then goes on with other
// forwarders, because naming the members would cost the same anchors more.
func (x *exchange) handleBusy(busy *message.Busy) {
	x.isCongested = true
	if busy.IsQueued {
		return
	}
	x.requested.stats[x.slot].hasForwarded = false
	x.close(rpc.ErrOverloaded)
	if d := &x.delegation; d.current == x {
		for slot := range (x.missing & x.target.config.AllSlots()).All() {
			member := &x.members[slot]
			member.attemptCount, member.roundAttemptCount = max(member.attemptCount, 1)-1, max(member.roundAttemptCount, 1)-1
		}
		if d.busyCount++; d.busyCount > maxImmediateBusyCount {
			d.resumeAt = x.startBackoff(d.busyCount - maxImmediateBusyCount - 1)
		}
	}
	x.advance()
}

// startBackoff returns the end of the delay before retry number attempt.
func (c *call) startBackoff(attempt int) time.Duration {
	c.markStalled()
	return c.env.Now() + computeBackoff(c.env, attempt)
}

// markStalled stops counting a read towards a burst, or else an overload would move all reads to the anchors.
func (c *call) markStalled() {
	if _, isRead := c.operation.(*read); isRead && !c.isStalled && !c.isDone {
		c.isStalled = true
		c.stalledReadCount++
		c.addCleanup(func() { c.stalledReadCount-- })
	}
}

// countActiveReads returns the reads in progress that have not backed off.
func (c *Client) countActiveReads() int { return c.reads.getDemand() - c.stalledReadCount }

// hasRetryBudget reports whether the call may take from the client's retry budget. The calls that
// members shed first leave up to half of it to the others.
func (c *call) hasRetryBudget() bool {
	return c.retryBudget.isAvailable(c.env.Now() - retryBurst/2*retryInterval*time.Duration(c.shedLevel)/message.MaxShedLevel)
}
