// Package pruning erases expired values, and forgets expired blobs, by the network time, the median of a group's clocks. No
// minority of them can erase a value, and neither can the supervisor's, nor a step of all that is soon corrected.
package pruning

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// ticksPerInterval is the number of prunings, and of attempts to measure the time, in Options.Interval.
	ticksPerInterval = 8
	// intervalsPerStep is the number of times Options.Interval between two steps of forgetting blobs.
	intervalsPerStep = 4
	// intervalsPerHold is the number of times Options.Interval for which a step forward of the network time must last
	// before it erases anything.
	intervalsPerHold = 16
	// failureMemory exceeds the time between two attempts of a transfer.
	failureMemory = 15 * time.Second
	// measurementTimeout is short, because a transfer may be waiting.
	measurementTimeout = 4 * time.Second
)

// Options configure a Pruner.
type Options struct {
	Env   env.Env
	Store *store.Store
	// Interval separates two measurements. A value is erased half an interval after its expiry, so
	// that every honest peer accepts its pruned record.
	Interval time.Duration
	// ListPrefixes returns the ranges of the peer's groups.
	ListPrefixes func() []keyspace.Prefix
	// GetNetworkTime is lookup.Client.GetNetworkTime.
	GetNetworkTime func(key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel
}

// Pruner erases the expired values of one store.
type Pruner struct {
	options Options
	// networkTime is the latest measurement, or zero. It was made at measuredAt, and at localTime by the wall clock.
	networkTime, localTime time.Time
	measuredAt             time.Duration
	// earlier holds the measurements that were the latest during the past intervalsPerHold.
	earlier []earlierMeasurement
	// failedAt is when the latest measurement failed, or zero if it succeeded.
	failedAt    time.Duration
	isMeasuring bool
	claims      *lru.Cache[ring.Ref, sourceClaims]
}

// earlierMeasurement is the network time at replacedAt, extrapolated by the monotonic clock.
type earlierMeasurement struct {
	networkTime time.Time
	replacedAt  time.Duration
}

// New starts a Pruner.
func New(options Options) *Pruner {
	p := &Pruner{options: options, claims: lru.New[ring.Ref, sourceClaims](maxSourceConfigs)}
	env.Repeat(options.Env, options.Interval/ticksPerInterval, p.pruneStore)
	return p
}

func (p *Pruner) pruneStore() {
	if prefixes := p.options.ListPrefixes(); len(prefixes) > 0 {
		p.measureIfDue(prefixes[0].FirstKey())
	} else if recordCount, _ := p.options.Store.Usage(keyspace.Prefix{}); recordCount > 0 {
		// The range of the retained records may be unavailable, and any other has the time too.
		p.measureIfDue(keyspace.Prefix{Bits: p.options.Env.Random().Uint64(), Length: keyspace.MaxPrefixLength}.FirstKey())
	}
	if !p.hasClockStepped() {
		p.options.Store.PruneExpired(p.computeErasureCutoff(p.options.Interval / 2))
		p.forgetBlobs()
	}
}

// computeCutoff returns the Unix time that the network time passed delay ago, or zero without a measurement.
func (p *Pruner) computeCutoff(delay time.Duration) uint64 {
	return uint64(max(p.networkTime.Add(p.options.Env.Now()-p.measuredAt-delay).Unix(), 0))
}

// computeErasureCutoff is computeCutoff by the lowest of the recent measurements. An erasure cannot be undone, and the
// monotonic clock is the only one that a wrong time source of all members does not move.
func (p *Pruner) computeErasureCutoff(delay time.Duration) uint64 {
	cutoff, now := p.computeCutoff(delay), p.options.Env.Now()
	for _, m := range p.earlier {
		cutoff = min(cutoff, uint64(max(m.networkTime.Add(now-m.replacedAt-delay).Unix(), 0)))
	}
	return cutoff
}

// keepMeasurement adds the latest measurement, which another is about to replace, to earlier.
func (p *Pruner) keepMeasurement() {
	now := p.options.Env.Now()
	p.earlier = slices.DeleteFunc(p.earlier, func(m earlierMeasurement) bool { return now-m.replacedAt >= intervalsPerHold*p.options.Interval })
	if !p.networkTime.IsZero() {
		p.earlier = append(p.earlier, earlierMeasurement{p.networkTime.Add(now - p.measuredAt), now})
	}
}

// forgetBlobs advances in steps that all members share, so that their stores are equal most of the time.
func (p *Pruner) forgetBlobs() {
	interval := p.options.Interval
	step := max(uint64(intervalsPerStep*interval/time.Second), 1)
	p.options.Store.ForgetBlobs(p.computeCutoff(interval/2)/step*step, p.computeErasureCutoff(interval)/step*step)
}

// HasPassed reports whether the latest measurement shows that the network time has reached unixSeconds.
func (p *Pruner) HasPassed(unixSeconds uint64) bool {
	return int64(unixSeconds) <= p.networkTime.Add(p.options.Env.Now()-p.measuredAt).Unix()
}

// computeClockStep returns how far the wall clock has moved beyond the monotonic one since the latest measurement.
func (p *Pruner) computeClockStep() time.Duration {
	return p.options.Env.WallTime().Sub(p.localTime.Add(p.options.Env.Now() - p.measuredAt))
}

// hasClockStepped reports whether the latest measurement is outdated by a suspend, or by a correction that
// the clocks of the other members may share. The delay of the erasure covers a smaller step.
func (p *Pruner) hasClockStepped() bool { return p.computeClockStep().Abs() >= p.options.Interval/4 }

func (p *Pruner) measureIfDue(key keyspace.Key) {
	e := p.options.Env
	if p.isMeasuring || env.IsRecent(p.measuredAt, e.Now(), p.options.Interval) && !p.hasClockStepped() {
		return
	}
	p.isMeasuring = true
	p.options.GetNetworkTime(key, measurementTimeout, func(now time.Time, err error) {
		p.isMeasuring, p.failedAt = false, e.Now()
		if err == nil {
			p.keepMeasurement()
			p.networkTime, p.localTime, p.measuredAt, p.failedAt = now, e.WallTime(), e.Now(), 0
			p.forgetBlobs()
		}
	})
}
