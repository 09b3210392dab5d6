// Package pruning erases expired values, and forgets expired blobs, by the network time, the median of a group's clocks. No
// minority of them can erase a value, and neither can the supervisor's, nor a step of all that is soon corrected.
package pruning

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// ticksPerInterval is the number of prunings, and of attempts to measure the time, in Options.Interval.
	ticksPerInterval = 8
	// intervalsPerStep is the number of times Options.Interval between two steps of forgetting blobs.
	intervalsPerStep = 4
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
	// Transport, Mux, FindRoute and ID, which is that of the local peer, serve to share holds. They are unset outside a peer.
	Transport rpc.Transport
	Mux       *rpc.Mux
	FindRoute func(keyspace.Key) *ring.Proof
	ID        identity.ID
}

// Pruner erases the expired values of one store.
type Pruner struct {
	options Options
	// networkTime is the latest measurement, or zero. It was made at measuredAt, and at localTime by the wall clock.
	networkTime, localTime time.Time
	measuredAt             time.Duration
	// advance shortens the interval after the first measurement, so that peers which start together measure at different times.
	advance time.Duration
	// holds has the measurements that were the latest during the past intervalsPerHold, and the holds of the group.
	// Before the first measurement, it has the readings of the wall clock that preceded a step, and the group's hold at the start.
	holds []hold
	// clockReading is the latest reading of the wall clock before the first measurement.
	clockReading hold
	// groupHold is the hold that the group had at the latest measurement.
	groupHold hold
	// failedAt is when the latest measurement failed, or zero if it succeeded.
	failedAt    time.Duration
	isMeasuring bool
	claims      *lru.Cache[ring.Ref, sourceClaims]
}

// New starts a Pruner.
func New(options Options) *Pruner {
	p := &Pruner{options: options, claims: lru.New[ring.Ref, sourceClaims](maxSourceConfigs)}
	p.clockReading = hold{networkTime: options.Env.WallTime(), readAt: options.Env.Now()}
	env.Repeat(options.Env, options.Interval/ticksPerInterval, p.pruneStore)
	if options.Mux != nil {
		rpc.Handle(options.Mux, p.handleHoldRequest)
		options.Env.After(0, func() { p.restoreHold(restoreAttemptCount) })
	}
	return p
}

func (p *Pruner) pruneStore() {
	p.recordClockStep()
	if prefixes := p.options.ListPrefixes(); len(prefixes) > 0 {
		p.measureIfDue(prefixes[0].FirstKey())
	} else if recordCount, _ := p.options.Store.Usage(keyspace.Prefix{}); recordCount > 0 {
		// The range of the retained records may be unavailable, and any other has the time too.
		p.measureIfDue(keyspace.Prefix{Bits: p.options.Env.Random().Uint64(), Length: keyspace.MaxPrefixLength}.FirstKey())
	}
	if !p.hasClockStepped() {
		p.options.Store.PruneExpired(p.computeCutoff(p.options.Interval/2, p.holds...))
		p.forgetBlobs()
	}
}

// computeCutoff returns the Unix time that the network time passed delay ago, by the lowest of the latest measurement and
// holds, or zero without a measurement.
func (p *Pruner) computeCutoff(delay time.Duration, holds ...hold) uint64 {
	now := p.options.Env.Now()
	cutoff := p.networkTime.Add(now - p.measuredAt - delay).Unix()
	for _, h := range holds {
		cutoff = min(cutoff, h.extrapolate(now-delay).Unix())
	}
	return uint64(max(cutoff, 0))
}

// computeGroupCutoff is the cutoff for what a member still needs. It ignores a hold that the other members do not share,
// since they have dropped what it would cover.
func (p *Pruner) computeGroupCutoff(delay time.Duration) uint64 {
	if p.options.Env.Now() < p.groupHold.expiresAt {
		return p.computeCutoff(delay, p.groupHold)
	}
	return p.computeCutoff(delay)
}

// forgetBlobs advances in steps that all members share, so that their stores are equal most of the time.
func (p *Pruner) forgetBlobs() {
	interval := p.options.Interval
	step := max(uint64(intervalsPerStep*interval/time.Second), 1)
	p.options.Store.ForgetBlobs(p.computeGroupCutoff(interval/2)/step*step, p.computeCutoff(interval, p.holds...)/step*step)
}

// HasPassed reports whether the latest measurement, and the hold of the group, show that the network time has reached unixSeconds.
func (p *Pruner) HasPassed(unixSeconds uint64) bool { return unixSeconds <= p.computeGroupCutoff(0) }

// computeClockStep returns how far the wall clock has moved beyond the monotonic one since the latest measurement.
func (p *Pruner) computeClockStep() time.Duration {
	return p.options.Env.WallTime().Sub(p.localTime.Add(p.options.Env.Now() - p.measuredAt))
}

// hasClockStepped reports whether the latest measurement is outdated by a suspend, or by a correction that
// the clocks of the other members may share.
func (p *Pruner) hasClockStepped() bool { return p.computeClockStep().Abs() >= p.getMinStep() }

// getMinStep returns the smallest step of a clock that the delay of the erasure does not cover.
func (p *Pruner) getMinStep() time.Duration { return p.options.Interval / 4 }

func (p *Pruner) measureIfDue(key keyspace.Key) {
	e := p.options.Env
	if p.isMeasuring || env.IsRecent(p.measuredAt, e.Now(), p.options.Interval-p.advance) && !p.hasClockStepped() {
		return
	}
	p.isMeasuring = true
	p.options.GetNetworkTime(key, measurementTimeout, func(networkTime time.Time, err error) {
		if err != nil {
			p.isMeasuring, p.failedAt = false, e.Now()
			return
		}
		localTime, measuredAt := e.WallTime(), e.Now()
		p.queryGroupHold(key, networkTime, func(hold) {}, func(groupHold hold, err error) {
			p.isMeasuring, p.failedAt = false, e.Now()
			if err != nil {
				return
			}
			if p.networkTime.IsZero() {
				// A step of the local clock alone was a correction or a suspend.
				p.holds = nil
			}
			p.holds, p.groupHold = p.listHolds(), groupHold
			if e.Now() < groupHold.expiresAt {
				p.holds = append(p.holds, groupHold)
			}
			p.advance = 0
			if p.measuredAt == 0 {
				p.advance = p.options.Interval / ticksPerInterval * time.Duration(p.options.ID[0]%ticksPerInterval)
			}
			p.networkTime, p.localTime, p.measuredAt, p.failedAt = networkTime, localTime, measuredAt, 0
			p.forgetBlobs()
		})
	})
}
