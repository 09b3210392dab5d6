// Package readwindow limits the reads that one client runs at once, in each range and in all. Under load it limits the writes too.
package readwindow

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// MaxReads is the number of reads that a client runs at once.
	MaxReads = 256
	// MaxRangeReads of them may be in one range, so that a range without a quorum cannot delay the others.
	MaxRangeReads = 192
	// maxRangeWrites exceeds the writes that the write queue starts in one range.
	maxRangeWrites = 1024
	// maxRanges limits the ranges whose windows a client remembers.
	maxRanges = 1024
	// congestionMemory is how long an idle window keeps a reduced capacity.
	congestionMemory = 5 * time.Second
)

// Set holds the windows of one client.
type Set struct {
	env       env.Env
	transport rpc.Transport
	router    *routing.Router
	client    semaphore
	ranges    *lru.Cache[keyspace.Prefix, *rangeWindows]
}

// rangeWindows are separate, because a range serves reads while a handoff pauses its writes.
type rangeWindows struct {
	reads, writes semaphore
	saturation    saturation
}

// NewSet returns windows at their full capacity.
func NewSet(e env.Env, t rpc.Transport, router *routing.Router) *Set {
	return &Set{env: e, transport: t, router: router, client: newSemaphore(e, MaxReads), ranges: lru.New[keyspace.Prefix, *rangeWindows](maxRanges)}
}

func (s *Set) openRange(route *routing.Route) *rangeWindows {
	windows, found := s.ranges.Get(route.Config.Prefix)
	if !found {
		windows = &rangeWindows{newSemaphore(s.env, MaxRangeReads), newSemaphore(s.env, maxRangeWrites), saturation{env: s.env, transport: s.transport}}
		windows.saturation.onEnded = func() {
			windows.reads.endPause()
			windows.writes.endPause()
		}
		s.ranges.Add(route.Config.Prefix, windows)
	}
	windows.saturation.route = route
	return windows
}

// CountRunning returns the number of reads that hold a permit for the range of route.
func (s *Set) CountRunning(route *routing.Route) int { return s.openRange(route).reads.used }

// IsSaturated reports whether the members of route have recently reported saturated processors.
func (s *Set) IsSaturated(route *routing.Route) bool {
	return s.openRange(route).saturation.isSaturated()
}

// GetCapacity returns how many reads of the range of key may run at once. That is MaxRangeReads if
// none has succeeded within maxSilence.
func (s *Set) GetCapacity(key keyspace.Key, maxSilence time.Duration) int {
	if route := s.router.FindRoute(key); route != nil {
		if window := &s.openRange(route).reads; env.IsRecent(window.succeededAt, s.env.Now(), maxSilence) {
			return min(window.capacity, s.client.capacity)
		}
	}
	return MaxRangeReads
}

// Permits are the claims of one round of a call on the windows of its range and of the client. The
// methods of the zero value do nothing.
type Permits struct {
	signal            overload.Signal
	ofRange, ofClient *permit
	// saturation is that of the range, if ofRange is set.
	saturation *saturation
	isWrite    bool
}

// Acquire fills p, and runs onGranted later, once the range of key and the client have capacity.
func (s *Set) Acquire(p *Permits, key keyspace.Key, deadline time.Duration, onGranted func()) {
	s.acquireForRead(p, key, deadline, onGranted, (*semaphore).acquire)
}

// AcquireFirst is Acquire ahead of the reads that wait.
func (s *Set) AcquireFirst(p *Permits, key keyspace.Key, deadline time.Duration, onGranted func()) {
	s.acquireForRead(p, key, deadline, onGranted, (*semaphore).acquireFirst)
}

func (s *Set) acquireForRead(p *Permits, key keyspace.Key, deadline time.Duration, onGranted func(), acquire func(*semaphore, time.Duration, func()) *permit) {
	*p = Permits{signal: s.transport}
	acquireOfClient := func() { p.ofClient = acquire(&s.client, deadline, onGranted) }
	if route := s.router.FindRoute(key); route != nil {
		windows := s.openRange(route)
		p.ofRange, p.saturation = acquire(&windows.reads, deadline, acquireOfClient), &windows.saturation
	} else {
		acquireOfClient()
	}
}

// AcquireForWrite fills p, and runs onGranted once the range of key has capacity, or at once without its route.
func (s *Set) AcquireForWrite(p *Permits, key keyspace.Key, deadline time.Duration, onGranted func()) {
	*p = Permits{signal: s.transport, isWrite: true}
	if route := s.router.FindRoute(key); route != nil {
		windows := s.openRange(route)
		p.ofRange, p.saturation = windows.writes.acquire(deadline, onGranted), &windows.saturation
	} else {
		onGranted()
	}
}

// AllowRejection runs onRejected instead of a grant if the queue of the range is far too long for the deadline.
// Each waiting read costs memory and garbage collection time.
func (p *Permits) AllowRejection(onRejected func()) {
	if p.ofRange != nil {
		p.ofRange.onRejected = onRejected
	}
}

// ReportCongestion handles refusals or a failed round. They slow writes only while the members are saturated or behind relays,
// and the reads of other ranges only while the load signal, which is a median over many peers, is raised.
func (p *Permits) ReportCongestion() {
	if p.ofRange != nil {
		if p.saturation.probe(); !p.isWrite || p.saturation.getDelay() > 0 || p.isRelayedWrite() {
			p.ofRange.reportCongestion()
		}
	}
	if p.ofClient != nil && p.signal.GetLoadDelay() > rpc.TimeoutMargin {
		p.ofClient.reportCongestion()
	}
}

// ReportLoss handles a round that lacks only a few votes. That is congestion only while the members are saturated, or for a relayed write.
func (p *Permits) ReportLoss() {
	if p.ofRange != nil {
		if p.saturation.probe(); p.saturation.isSaturated() || p.isRelayedWrite() {
			p.ReportCongestion()
		}
	}
}

// isRelayedWrite reports whether p is for a write whose leader may be behind a relay. That cannot refuse it when the relay's queue is long.
func (p *Permits) isRelayedWrite() bool { return p.isWrite && p.saturation.route.HasRelayedMonitors() }

// ReportRefusals takes the number of members that have refused the round. One may be faulty or slow.
func (p *Permits) ReportRefusals(refusalCount int) {
	if refusalCount > 1 {
		p.ReportCongestion()
	}
}

// Release ends or withdraws the claims. It is idempotent.
func (p *Permits) Release(succeeded bool) {
	if p.ofRange != nil {
		p.ofRange.pauseGrants(succeeded, p.saturation.getDelay())
	}
	p.ofRange.release(succeeded)
	p.ofClient.release(succeeded)
}
