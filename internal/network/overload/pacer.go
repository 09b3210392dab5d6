package overload

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
)

const (
	// burstDuration lets a read from all 64 members leave at once at the default limit.
	burstDuration = 200 * time.Millisecond
	// bulkBurstDuration is the part of that which bulk traffic uses, and so what it adds to a lookup.
	bulkBurstDuration = 20 * time.Millisecond
	// maxTrainDuration extends bulkBurstDuration on a fast uplink, to one record batch at the default limit. A train
	// of datagrams costs both ends one wake-up, and so a quarter of the processor time.
	maxTrainDuration = 7 * bulkBurstDuration
	// learnerRateDivisor leaves a third of an uplink of 384 kbit/s to lookups at the default limit.
	learnerRateDivisor = 4
	// minPacingInterval limits the wake-ups while datagrams wait.
	minPacingInterval = 10 * time.Millisecond
	// minRate, in bytes per second, lets repair make progress whatever the probes report.
	minRate = 8000
	// The uplink counts as slow if all but one of the latest samples say so, which jitter and random loss rarely do.
	minSampleSize, maxSampleSize = 5, 8
	// uplinkShare of the capacity lets a queue drain.
	uplinkShare = 0.8
	// maxTrainDelay is the time for which a train may occupy the uplink.
	maxTrainDelay = 15 * time.Millisecond
)

// Pacer limits the upload to a configured rate, or to a share of the measured capacity of the uplink.
type Pacer struct {
	// limit is in bytes per second.
	limit         int
	rate          ratelimit.ByteRate
	bucket        ratelimit.Bucket
	bulkResumesAt time.Duration
	// trainDuration extends both bursts, so that a train leaves a lookup its own.
	trainDuration time.Duration
	// samples are the latest measurements of the seconds that the uplink needs for a byte.
	samples []float64
}

// NewPacer returns a Pacer that starts at its limit.
func NewPacer(bytesPerSecond int) Pacer {
	return Pacer{limit: bytesPerSecond, rate: ratelimit.ByteRate{PerSecond: bytesPerSecond}}
}

// GetRate returns the current rate in bytes per second.
func (p *Pacer) GetRate() int { return p.rate.PerSecond }

// ChargeBytes counts bytes that were sent.
func (p *Pacer) ChargeBytes(now time.Duration, byteCount int) {
	p.bucket.Charge(now, p.rate.ComputeCost(byteCount))
}

// EstimateDelay returns how long a datagram waits behind byteCount queued bytes.
func (p *Pacer) EstimateDelay(now time.Duration, byteCount int) time.Duration {
	return max(p.bucket.GetBacklog(now)+p.rate.ComputeCost(byteCount)-burstDuration-p.trainDuration, 0)
}

// GetWait returns zero if a datagram may leave now, and else the time until several may.
func (p *Pacer) GetWait(now time.Duration, isBulkOnly bool) time.Duration {
	backlog := p.bucket.GetBacklog(now)
	switch {
	case isBulkOnly && now < p.bulkResumesAt:
		return p.bulkResumesAt - now
	case isBulkOnly && backlog > bulkBurstDuration+p.trainDuration:
		return backlog
	case backlog > burstDuration+p.trainDuration:
		return max(backlog-burstDuration-p.trainDuration, minPacingInterval)
	}
	return 0
}

// IsUplinkFast reports whether the uplink has capacity to spare at the limit.
func (p *Pacer) IsUplinkFast() bool { return p.trainDuration > 0 }

// PauseCopies follows a burst with byteCount bytes of ClassLearner. Unless the uplink is fast, that class gets a fraction of the
// limit: a thin uplink would be full for the seconds that the probes need to find its capacity.
func (p *Pacer) PauseCopies(now time.Duration, byteCount int) {
	if byteCount > 0 && !p.IsUplinkFast() {
		p.bulkResumesAt = max(p.bulkResumesAt, now+ratelimit.ByteRate{PerSecond: p.limit}.ComputeCost(learnerRateDivisor*byteCount))
	}
}

// AddSample records that the uplink has needed duration for byteCount bytes, behind a queue of at most queueDelay.
// After a large decrease of the rate, copies pause until that queue has drained.
func (p *Pacer) AddSample(now time.Duration, byteCount int, duration, queueDelay time.Duration) {
	p.samples = append(p.samples[max(len(p.samples)+1-maxSampleSize, 0):], duration.Seconds()/float64(byteCount))
	sorted, rate := slices.Sorted(slices.Values(p.samples)), p.limit
	p.trainDuration = 0
	switch {
	case len(sorted) >= minSampleSize && sorted[1]*float64(p.limit) > 1:
		newest := slices.Sorted(slices.Values(p.samples[len(p.samples)-minSampleSize:]))
		rate = max(int(uplinkShare/newest[minSampleSize/2]), minRate)
	case len(sorted) > 1 && p.rate.PerSecond == p.limit:
		utilization := max(sorted[len(sorted)*2/3]*float64(p.limit), 0.01)
		p.trainDuration = min(max(time.Duration(float64(maxTrainDelay)/utilization)-bulkBurstDuration, 0), maxTrainDuration)
	}
	if rate < p.rate.PerSecond*3/4 {
		p.bulkResumesAt = max(p.bulkResumesAt, now+2*queueDelay)
	}
	p.rate.PerSecond = min(rate, p.rate.PerSecond*3/2, p.limit)
}

// ForgetSamples returns to the limit, because the uplink cannot be measured.
func (p *Pacer) ForgetSamples() { p.samples, p.rate.PerSecond, p.trainDuration = nil, p.limit, 0 }

// GetProbeSpacing returns the upload rate, in bytes per second, at which the probes are to be most frequent.
func (p *Pacer) GetProbeSpacing(hasCopies bool) float64 {
	switch {
	case hasCopies && len(p.samples) < minSampleSize:
		return float64(p.rate.PerSecond) / (2 * learnerRateDivisor)
	case p.IsUplinkFast() && p.samples[len(p.samples)-1]*float64(p.limit) < 1:
		return float64(p.rate.PerSecond) * 8
	}
	return float64(p.rate.PerSecond)
}
