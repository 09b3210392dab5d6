package collection

import "time"

const (
	// From either value, each round trip probably waits in a queue of the local machine that no process can measure.
	queueingUtilization, queueingDelay = 0.85, 100 * time.Millisecond
	// supplyReplySize covers an acknowledgement with a usual record, and the result, in bytes.
	supplyReplySize = 2200
	// paddedSupplyTimeout runs from the first reply of any entry to a padded request for the route and the records.
	paddedSupplyTimeout = 150 * time.Millisecond
)

// isQueueing reports whether the local machine probably delays all datagrams.
func (c *Collector) isQueueing() bool {
	return c.env.GetProcessorUtilization() > queueingUtilization || max(c.getAckDelay(), c.router.GetStartupDelay()) > queueingDelay
}

// prefersPadding reports whether a read should spend upload to get its route and its records in the first round trip. The
// second one usually overlaps the round, but a queue makes it the longer of the two.
func (c *Collector) prefersPadding() bool {
	return c.isQueueing() && c.readCount <= smallBurst && !c.bursts.isPacing() && !c.hasLinkDelay() && c.transport.GetQueueDelay() == 0
}

// queryWithPadding asks e for the result, the records and the route, and earns the credit for all of them.
func (d *delegation) queryWithPadding(e *entryExchange) {
	e.isPadded, e.supplyCount, e.supplyWait = true, 1, d.hedger.Add(silenceTimeout+d.slack)
	d.queryEntry(e, d.mayRequestRecords())
	if d.lacksRoute() {
		d.requestRoute(e, nil)
	}
}

// limitPaddedSupply runs at the first reply of an entry. That has passed the same queue as the padded supply.
func (d *delegation) limitPaddedSupply() {
	if supplier := d.entries[0]; supplier.isPadded && supplier.supplyCount == 1 {
		d.cancels = append(d.cancels, d.collector.env.After(paddedSupplyTimeout, func() {
			supplier.supplyWait.End()
			d.advance()
		}))
	}
}
