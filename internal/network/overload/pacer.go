package overload

import (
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
	// rateLifetime is above the time in which small steps undo a decrease.
	rateLifetime = 40 * time.Second
)

// Pacer limits the upload to a configured rate, or to the lower one that the uplink has available.
type Pacer struct {
	// limit and confirmedRate are in bytes per second.
	limit, confirmedRate     int
	rate                     ratelimit.ByteRate
	bucket                   ratelimit.Bucket
	bulkResumesAt, doublesAt time.Duration
	// trainDuration extends both bursts, so that a train leaves a lookup its own.
	trainDuration time.Duration
	// isSearching lasts from StartSearch to the next decrease.
	isSearching bool
}

// NewPacer returns a Pacer that starts at its limit.
func NewPacer(bytesPerSecond int) Pacer {
	return Pacer{limit: bytesPerSecond, confirmedRate: bytesPerSecond, rate: ratelimit.ByteRate{PerSecond: bytesPerSecond}}
}

// GetRate returns the current rate in bytes per second.
func (p *Pacer) GetRate() int { return p.rate.PerSecond }

// IsAtLimit reports whether the rate is the configured one.
func (p *Pacer) IsAtLimit() bool { return p.rate.PerSecond == p.limit }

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

// IsBurstFull reports whether a probe that leaves now follows a whole burst of bulk traffic.
func (p *Pacer) IsBurstFull(now time.Duration) bool {
	return p.bucket.GetBacklog(now) > bulkBurstDuration+p.trainDuration
}

// AdaptTrain doubles the burst of bulk traffic if a probe behind a whole one met a queueDelay that is negligible, and else halves it.
func (p *Pacer) AdaptTrain(queueDelay time.Duration) {
	burst := bulkBurstDuration + p.trainDuration
	switch {
	case queueDelay < bulkBurstDuration*3/4 && p.IsAtLimit():
		p.trainDuration = min(2*burst-bulkBurstDuration, maxTrainDuration)
	case queueDelay > bulkBurstDuration*3/2:
		p.trainDuration = max(burst/2-bulkBurstDuration, 0)
	}
}

// IsUplinkFast reports whether the uplink has carried a whole burst without a queue since the latest decrease.
func (p *Pacer) IsUplinkFast() bool { return p.trainDuration > 0 }

// PauseCopies follows a burst with byteCount bytes of ClassLearner. Unless the uplink is fast, that class gets a fraction of the
// rate: a thin uplink would be full for the seconds that the probes need to find its capacity.
func (p *Pacer) PauseCopies(now time.Duration, byteCount int) {
	if byteCount > 0 && !p.IsUplinkFast() {
		p.bulkResumesAt = max(p.bulkResumesAt, now+learnerRateDivisor*p.rate.ComputeCost(byteCount))
	}
}

// DecreaseRate handles loss, or a queue of queueDelay, while sentRate bytes per second were leaving.
// A peer that hardly sends cannot be the cause. Bulk traffic pauses until the queue has drained.
func (p *Pacer) DecreaseRate(now, queueDelay time.Duration, sentRate int) {
	if sentRate <= minRate {
		return
	}
	p.doublesAt, p.isSearching, p.trainDuration = now+rateLifetime, false, 0
	decrease := p.rate.PerSecond / 4
	if queueDelay > burstDuration*3/4 {
		decrease *= 2
	}
	p.rate.PerSecond, p.bulkResumesAt = max(p.rate.PerSecond-decrease, min(minRate, p.limit)), now+min(queueDelay, MaxQueueDelay)
}

// IncreaseRate handles a probe that met no queue. The step is small, so that a new queue grows slowly.
// After a long time without congestion, the uplink may have changed, and the rate doubles.
func (p *Pacer) IncreaseRate(now time.Duration) {
	increase := p.rate.PerSecond / 100
	if now > p.doublesAt {
		increase, p.doublesAt = p.rate.PerSecond, now+rateLifetime/4
	} else if p.isSearching {
		increase = p.rate.PerSecond / 4
	}
	p.rate.PerSecond = min(p.rate.PerSecond+increase, p.limit)
	p.ConfirmRate()
}

// StartSearch makes the rate rise quickly until the next decrease, as in TCP's slow start. It follows a
// delay that no decrease has removed, and that has therefore driven the rate far below the available one.
func (p *Pacer) StartSearch() { p.isSearching = true }

// RaiseRate returns to an earlier rate, as far as the limit allows.
func (p *Pacer) RaiseRate(bytesPerSecond int) {
	p.rate.PerSecond = min(bytesPerSecond, p.limit)
	p.ConfirmRate()
}

// ConfirmRate makes the decreases so far final.
func (p *Pacer) ConfirmRate() { p.confirmedRate = p.rate.PerSecond }

// RestoreRate reverts the decreases that are not final, because others have caused the delay.
func (p *Pacer) RestoreRate() { p.rate.PerSecond = p.confirmedRate }
