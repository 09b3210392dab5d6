package transport

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
)

const (
	// delayedRunLength is the number of consecutive delayed round trips, each to another peer than
	// the one before, that show a queue in the local uplink. Remote queues rarely cause such a run.
	delayedRunLength = 8
	// minDecreaseInterval lets one decrease of the bulk share take effect before the next.
	minDecreaseInterval = 500 * time.Millisecond
	// minBulkShare keeps state transfer going. Of the default limit, it fits a 384 kbit/s uplink.
	minBulkShare = 0.25
	// bulkRecoveryTime is the time in which the bulk share would grow from 0 to 1.
	bulkRecoveryTime = time.Minute
)

// congestion limits bulk traffic to a share of the upload limit after the physical uplink has
// queued or dropped datagrams, because it is slower than the limit or because the household fills it.
type congestion struct {
	delayedCount int
	lastPeer     identity.ID
	// decreasedShare is the bulk share at decreasedAt, which is zero for never.
	decreasedShare float64
	decreasedAt    time.Duration
	// bulkReadyAt is the earliest time for the next bulk datagram.
	bulkReadyAt time.Duration
}

// addSample takes the excess of a direct round trip to peer over that peer's minimum.
func (c *congestion) addSample(now time.Duration, peer identity.ID, queueDelay time.Duration) {
	if queueDelay <= targetQueueDelay {
		c.delayedCount = 0
	} else if peer != c.lastPeer {
		c.delayedCount++
	}
	c.lastPeer = peer
	if c.delayedCount >= delayedRunLength {
		c.halveBulkShare(now)
	}
}

func (c *congestion) halveBulkShare(now time.Duration) {
	if !env.IsRecent(c.decreasedAt, now, minDecreaseInterval) {
		c.delayedCount, c.decreasedShare, c.decreasedAt = 0, max(minBulkShare, c.getBulkShare(now)/2), now
	}
}

func (c *congestion) getBulkShare(now time.Duration) float64 {
	if c.decreasedAt == 0 {
		return 1
	}
	return min(1, c.decreasedShare+float64(now-c.decreasedAt)/float64(bulkRecoveryTime))
}

// chargeBulk delays the next bulk datagram by the time that this one takes at the bulk share.
func (c *congestion) chargeBulk(now, durationAtLimit time.Duration) {
	if share := c.getBulkShare(now); share < 1 {
		c.bulkReadyAt = max(c.bulkReadyAt, now-bulkPacingInterval) + time.Duration(float64(durationAtLimit)/share)
	}
}
