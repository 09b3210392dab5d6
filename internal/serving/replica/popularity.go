package replica

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
)

const (
	// maxMeteredKeys limits the keys whose popularity an entry measures. A popular key is read too often to be evicted.
	maxMeteredKeys = 64
	// popularityWindow is the time constant of popularity.readRate.
	popularityWindow = 2 * time.Second
	// A key is popular from popularReadRate reads a second at one entry. Their routes, records and rounds then take about half of
	// the monitors' upload. The entries of a group get unequal shares, so minAggregatedRate applies once roots are at work.
	popularReadRate, minAggregatedRate = 16, 2
	// recentReaderCount is the number of clients that cannot make a key popular, however often they poll it.
	recentReaderCount = 8
)

// aggregatedSignRate is exceeded by the sign requests of four roots.
var aggregatedSignRate = ratelimit.Rate{Interval: time.Second / 8, Burst: 8}

// popularity measures the shared reads of one key at one entry.
type popularity struct {
	// readRate is an exponential average in reads a second, as of updatedAt.
	readRate  float64
	updatedAt time.Duration
	// readers holds the senders of the latest reads that were counted, the newest first.
	readers      [recentReaderCount][4]byte
	signRequests ratelimit.RateDetector
}

// countRead records a read of reader, unless that has sent one of the latest.
func (p *popularity) countRead(reader identity.ID, now time.Duration) {
	p.readRate, p.updatedAt = p.readRate*math.Exp(-float64(now-p.updatedAt)/float64(popularityWindow)), now
	if short := [4]byte(reader[:]); !slices.Contains(p.readers[:], short) {
		copy(p.readers[1:], p.readers[:])
		p.readers[0], p.readRate = short, p.readRate+1/popularityWindow.Seconds()
	}
}

func (p *popularity) isPopular(now time.Duration) bool {
	return p.readRate > popularReadRate || p.readRate > minAggregatedRate && p.signRequests.IsSet(now)
}
