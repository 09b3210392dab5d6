// Package readwindow limits the reads that one client runs at once, in each range and in all. Under load it limits the writes too.
package readwindow

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// MaxReads is the number of reads that a client runs at once.
	MaxReads = 256
	// MaxRangeReads of them may be in one range, so that a range without a quorum cannot delay the others.
	MaxRangeReads = 192
	// Background is the deadline of a round that yields to all others, but for a small share of the window.
	Background time.Duration = -1
	// maxRangeWrites exceeds the writes that the write queue starts in one range.
	maxRangeWrites = 1024
	// maxRanges limits the ranges whose windows a client remembers.
	maxRanges = 1024
)

// Set holds the windows of one client.
type Set struct {
	env       env.Env
	transport rpc.Transport
	router    *routing.Router
	client    semaphore
	ranges    *lru.Cache[keyspace.Prefix, *rangeWindows]
	// congested is the range of the latest congested read.
	congested *rangeWindows
}

// NewSet returns windows at their full capacity.
func NewSet(e env.Env, t rpc.Transport, router *routing.Router) *Set {
	return &Set{env: e, transport: t, router: router, client: newSemaphore(e, MaxReads), ranges: lru.New[keyspace.Prefix, *rangeWindows](maxRanges)}
}

func (s *Set) openRange(route *routing.Route) *rangeWindows {
	windows, found := s.ranges.Get(route.Config.Prefix)
	if !found {
		windows = &rangeWindows{reads: newSemaphore(s.env, MaxRangeReads), writes: newSemaphore(s.env, maxRangeWrites), env: s.env, transport: s.transport}
		s.ranges.Add(route.Config.Prefix, windows)
	}
	if windows.route != nil && route.Config.Supersedes(windows.route.Config.Ref) {
		windows.unanswered = 0
		if endsOutage(windows.route.Config, route.Config) {
			windows.reads.endPause()
			windows.writes.endPause()
		}
	}
	windows.route = route
	return windows
}

// endsOutage reports whether the rounds in previous may have failed for lack of a quorum that next restores. An ordinary
// change keeps the members and their overload, and all clients learn it at the same time.
func endsOutage(previous, next *ring.Config) bool {
	return next.Generation != previous.Generation || previous.ListAbsentFrom(next).Count() > previous.FaultLimit()
}

// NoteRoute ends the pauses in the range of the newest route of key, if its configuration ends an outage.
func (s *Set) NoteRoute(key keyspace.Key) {
	if route := s.router.FindRoute(key); route != nil {
		s.openRange(route)
	}
}

// CountRunning returns the number of reads that hold a permit for the range of route.
func (s *Set) CountRunning(route *routing.Route) int { return s.openRange(route).reads.used }

// IsSaturated reports whether an overload makes the client pause between its reads in the range of route.
func (s *Set) IsSaturated(route *routing.Route) bool { return s.openRange(route).reads.isPausing() }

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
	set               *Set
	ofRange, ofClient *permit
	// windows are those of the range, if ofRange is set.
	windows *rangeWindows
	// isNearlyDone lets the next round of a read precede newer reads. A refused one would only be refused again.
	isWrite, isNearlyDone bool
}

// Acquire fills p, and runs onGranted later, once the range of key and the client have capacity.
func (s *Set) Acquire(p *Permits, key keyspace.Key, deadline time.Duration, onGranted func()) {
	s.acquireForRead(p, key, p.isNearlyDone, deadline, onGranted)
}

// AcquireFirst is Acquire ahead of the reads that wait.
func (s *Set) AcquireFirst(p *Permits, key keyspace.Key, deadline time.Duration, onGranted func()) {
	s.acquireForRead(p, key, true, deadline, onGranted)
}

func (s *Set) acquireForRead(p *Permits, key keyspace.Key, isFirst bool, deadline time.Duration, onGranted func()) {
	*p = Permits{set: s}
	acquireOfClient := func() { p.ofClient = s.client.acquire(isFirst, deadline, onGranted) }
	if route := s.router.FindRoute(key); route != nil {
		windows := s.openRange(route)
		p.ofRange, p.windows = windows.reads.acquire(isFirst, deadline, acquireOfClient), windows
	} else {
		acquireOfClient()
	}
}

// AcquireForWrite fills p, and runs onGranted once the range of key has capacity, or at once without its route.
func (s *Set) AcquireForWrite(p *Permits, key keyspace.Key, deadline time.Duration, onGranted func()) {
	*p = Permits{set: s, isWrite: true}
	if route := s.router.FindRoute(key); route != nil {
		windows := s.openRange(route)
		p.ofRange, p.windows = windows.writes.acquire(false, deadline, onGranted), windows
	} else {
		onGranted()
	}
}

// ReportCongestion handles a round that has failed by many votes. Only an overload slows writes, so that they resume at once after a handoff.
func (p *Permits) ReportCongestion() { p.reportFailure(!p.isWrite) }

// ReportLoss handles a round that lacks only a few votes.
func (p *Permits) ReportLoss() {
	p.isNearlyDone = p.ofRange != nil
	p.reportFailure(false)
}

func (p *Permits) reportFailure(isCongestion bool) {
	isOverloaded := false
	if p.ofRange != nil {
		if p.set.transport.GetLoadDelay() > 0 {
			p.windows.probe()
		}
		isOverloaded = p.windows.isSaturated()
		// A leader behind a relay cannot refuse a write when the queue of that relay is long.
		isCongestion = isCongestion || isOverloaded || p.isWrite && p.windows.route.HasRelayedMonitors()
	}
	if isCongestion {
		p.reduceWindows(isOverloaded)
	}
}

// reduceWindows slows the reads of other ranges only while the load signal, which is a median over many peers, is raised,
// and only if the previous congestion was in another range. One range without a quorum would otherwise occupy the reduced window.
func (p *Permits) reduceWindows(isOverloaded bool) {
	p.ofRange.reportCongestion(isOverloaded)
	if p.ofClient == nil || p.set.transport.GetLoadDelay() <= rpc.TimeoutMargin {
		return
	}
	if p.windows == nil || p.set.congested != nil && p.set.congested != p.windows {
		p.ofClient.reportCongestion(false)
	}
	p.set.congested = p.windows
}

// ReportRefusals takes the number of members that have refused the round. One may be faulty or slow, and a write has other leaders.
func (p *Permits) ReportRefusals(refusalCount int) {
	if refusalCount > 1 && !p.isWrite {
		p.reduceWindows(false)
	}
}

// Release ends or withdraws the claims. It is idempotent.
func (p *Permits) Release(succeeded bool) {
	p.ofRange.release(succeeded)
	p.ofClient.release(succeeded)
}
