package aggregation

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// An entry probes at most one leaf for hintsPerProbe hints, and one in probeInterval.
	hintsPerProbe, probeInterval = 6, 200 * time.Millisecond
	// probeTimeout is the time within which a leaf must deliver for hints to name it.
	probeTimeout = 1500 * time.Millisecond
	// maxFailedLeaves limits the leaves of which an entry remembers a failed probe.
	maxFailedLeaves = 128
)

// probeLeafIfDue counts one hint, and may read the key through a random one of leaves. A reader rarely reads a key twice,
// so only the entry can learn which leaves are dead, saturated or withholding.
func (c *Client) probeLeafIfDue(leaves pool) {
	c.hintCount++
	if c.hintCount < hintsPerProbe || !env.TryStartInterval(c.env, &c.probedAt, probeInterval) {
		return
	}
	c.hintCount = 0
	for _, leaf := range leaves.sampleAggregators(1, func(identity.ID) bool { return true }) {
		u := c.newUpstream(leaves.key, 0)
		u.isProbe, u.suggested = true, []aggregatorContact{{ring.Contact{ID: leaf.ID, Address: leaf.Address}, leaves.tier}}
		var cancelTimeout env.Cancel
		withdraw := u.queue.addNonce(c.drawNonce(), func(attested, []ring.Hash) {
			cancelTimeout()
			c.failedLeaves.Remove(leaf.ID)
		})
		cancelTimeout = c.env.After(probeTimeout, func() {
			withdraw()
			c.failedLeaves.Add(leaf.ID, struct{}{})
		})
	}
}
