// Package pruning erases expired values by the network time, the median of a quorum's clocks. No
// single clock can erase a value or keep it: neither the peer's own nor the supervisor's.
package pruning

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/store"
)

// ticksPerInterval is the number of prunings, and of attempts to measure the time, in Options.Interval.
const ticksPerInterval = 8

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
	isMeasuring            bool
}

// New starts a Pruner.
func New(options Options) *Pruner {
	p := &Pruner{options: options}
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
	// The monotonic clock stops during a suspend, which only delays the erasure.
	cutoff := p.networkTime.Add(p.options.Env.Now() - p.measuredAt - p.options.Interval/2)
	p.options.Store.PruneExpired(uint64(max(cutoff.Unix(), 0)))
}

// MayBePruned reports whether another peer may have erased the value of key that expires at
// expiresAt. Until its first measurement, a peer has only its own clock for that.
func (p *Pruner) MayBePruned(key keyspace.Key, expiresAt uint64) bool {
	p.measureIfDue(key)
	now := p.options.Env.WallTime()
	if !p.networkTime.IsZero() {
		now = p.networkTime.Add(max(p.options.Env.Now()-p.measuredAt, now.Sub(p.localTime)))
	}
	return int64(expiresAt) <= now.Unix()
}

func (p *Pruner) measureIfDue(key keyspace.Key) {
	e := p.options.Env
	if p.isMeasuring || env.IsRecent(p.measuredAt, e.Now(), p.options.Interval) {
		return
	}
	p.isMeasuring = true
	p.options.GetNetworkTime(key, 0, func(now time.Time, err error) {
		if p.isMeasuring = false; err == nil {
			p.networkTime, p.localTime, p.measuredAt = now, e.WallTime(), e.Now()
		}
	})
}
