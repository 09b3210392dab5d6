package collection

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// linkSlack covers the variation of the queue in a congested link.
	linkSlack = 150 * time.Millisecond
	// From an ackDelay of congestedAckDelay, a read replaces no entry and has one attempt in each round. The measure lasts for ackDelayLifetime.
	congestedAckDelay, maxAckDelay, ackDelayLifetime = 300 * time.Millisecond, 2 * time.Second, time.Minute
	// maxLinkDelay is about the largest buffer of a home router.
	maxLinkDelay = time.Second
)

func (c *Collector) getAckDelay() time.Duration {
	if env.IsRecent(c.ackMeasuredAt, c.env.Now(), ackDelayLifetime) {
		return c.ackDelay
	}
	return 0
}

// isCongested reports whether even the most punctual entries of the latest reads were late. Further requests would prolong that.
func (c *Collector) isCongested() bool {
	return c.getAckDelay() > congestedAckDelay && !c.hasLinkDelay()
}

// hasLinkDelay reports whether other traffic keeps a queue in the local link. That delays each request once, however many there are.
func (c *Collector) hasLinkDelay() bool {
	return c.transport.IsLinkCongested() && c.getAckDelay() < maxLinkDelay
}

func (c *Collector) estimateSlack() time.Duration {
	if c.hasLinkDelay() {
		return max(c.getAckDelay()+linkSlack-fanout.ComputeLoadExtension(c.transport), 0)
	}
	return 2 * c.getAckDelay()
}

// measureAckDelay updates Collector.ackDelay from the most punctual entry, which faulty ones cannot delay.
func (d *delegation) measureAckDelay() {
	c, delay := d.collector, maxAckDelay
	for _, e := range d.entries {
		if e.answeredAt != 0 {
			delay = min(delay, max(e.answeredAt-e.sentAt-rpc.AddTimeoutMargin(e.RTT), 0))
		}
	}
	switch {
	case c.bursts.isPacing():
		// The only entry of a read may be faulty.
		c.ackDelay = c.bursts.estimateAckDelay()
	case d.findFastestReply() != 0:
		c.ackDelay = (c.ackDelay + 3*delay) / 4
	case d.width > 1 && !d.resultWait.IsPending():
		c.ackDelay = min(2*c.ackDelay+congestedAckDelay, maxAckDelay)
	}
	c.ackMeasuredAt = c.env.Now()
}
