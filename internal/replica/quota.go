package replica

import (
	"maps"
	"math"
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
)

const (
	// freeFill is the share of the hard cap up to which new keys need no work.
	freeFill = 0.5
	// maxUpdateFill is the share of the hard cap at which existing keys stop growing too.
	maxUpdateFill = 2
	// minWorkBits is the first demand, for each recordCost of a write.
	minWorkBits = 10
	// recordCost is the number of bytes that a record counts for, besides its value.
	recordCost = 1024
)

// Limits are the write quotas of one range.
type Limits struct {
	// MaxRecordCount and MaxByteCount are the hard caps, at which new keys are refused.
	MaxRecordCount, MaxByteCount uint64
	// FreeRate, in bytes per second, and FreeBurst, in bytes, are accepted without proof of
	// work. A record counts as its value plus 1 KiB. Both are positive.
	FreeRate, FreeBurst float64
}

// DefaultLimits returns limits of about 20 times the size and write rate of a production range.
// The burst admits a whole production range twice over.
func DefaultLimits() Limits {
	return Limits{MaxRecordCount: 256 << 10, MaxByteCount: 256 << 20, FreeRate: 20 << 10, FreeBurst: 64 << 20}
}

// ComputeFill returns the usage of a range as a share of the nearer hard cap.
func (l Limits) ComputeFill(recordCount, byteCount uint64) float64 {
	return max(float64(recordCount)/float64(l.MaxRecordCount), float64(byteCount)/float64(l.MaxByteCount))
}

// quota holds a token bucket for each range that was written recently.
type quota struct {
	limits  Limits
	buckets map[keyspace.Prefix]ratelimit.Bucket
}

func (c change) computeCost() float64 {
	return float64(message.CountValueBytes(c.records) + recordCost*len(c.records))
}

// computeWorkBits returns the proof of work that planned needs. It rises from minWorkBits to
// message.MaxWorkBits as the backlog grows from one burst to two, or new keys approach the cap.
func (q *quota) computeWorkBits(now time.Duration, prefix keyspace.Prefix, fill float64, planned change) uint8 {
	bucket := q.buckets[prefix]
	pressure := bucket.GetBacklog(now).Seconds()*q.limits.FreeRate/q.limits.FreeBurst - 1
	if planned.addsKey {
		pressure = max(pressure, (fill-freeFill)/(1-freeFill))
	}
	if pressure <= 0 {
		return 0
	}
	bits := minWorkBits + pressure*(message.MaxWorkBits-minWorkBits) + math.Log2(planned.computeCost()/recordCost)
	return uint8(min(bits, message.MaxWorkBits))
}

func (q *quota) charge(now time.Duration, prefix keyspace.Prefix, applied change) {
	if q.buckets == nil {
		q.buckets = map[keyspace.Prefix]ratelimit.Bucket{}
	}
	maps.DeleteFunc(q.buckets, func(_ keyspace.Prefix, bucket ratelimit.Bucket) bool { return bucket.GetBacklog(now) == 0 })
	bucket := q.buckets[prefix]
	bucket.Charge(now, time.Duration(applied.computeCost()/q.limits.FreeRate*float64(time.Second)))
	q.buckets[prefix] = bucket
}
