package readwindow

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
)

// A late read is rejected if more than minRejectionLength reads are ahead of it, and if they would take
// longer than its whole timeout at the rate that it has seen.
const minRejectionLength = 1024

// lateDivisor gives the part of its timeout after which a waiting read is late.
const lateDivisor = 4

// A window of one read is still too large if many clients share a group. Each further failed round doubles the
// pause before the next, which is a multiple of the load signal while the members are saturated, and else zero.
const (
	minPauseFactor = 32
	maxPauseFactor = 128
	maxPause       = 8 * time.Second
)

// semaphore is a congestion window of reads. Its capacity halves when a read meets congestion, and grows
// with each that succeeds without. The excess of an overload thus waits in the client, where it costs nothing.
//
// Reads start in order of arrival. One that has spent a quarter of its time in the queue yields to all others,
// because an overloaded client would otherwise start each read too late to finish it.
type semaphore struct {
	env                         env.Env
	maxCapacity, capacity, used int
	grantCount                  int
	decreasedAt, succeededAt    time.Duration
	// waiting and late are in order of arrival. The newest of late is admitted first.
	waiting, late []*permit
	isScheduled   bool
	// pauseFactor is zero unless the capacity is 1. No read starts before resumesAt.
	pauseFactor int
	resumesAt   time.Duration
}

func newSemaphore(e env.Env, maxCapacity int) semaphore {
	return semaphore{env: e, maxCapacity: maxCapacity, capacity: maxCapacity}
}

// permit is one read's claim on a semaphore. A nil permit ignores reportCongestion and release.
type permit struct {
	semaphore *semaphore
	onGranted func()
	// onRejected is nil if the claim must keep waiting.
	onRejected func()
	// initialGrantCount is the grantCount of the semaphore at the arrival of the claim.
	initialGrantCount int
	// grantedAt is zero while the claim waits.
	lateAt, grantedAt       time.Duration
	isCongested, isReleased bool
}

// acquire runs onGranted later, once the semaphore has capacity.
func (s *semaphore) acquire(deadline time.Duration, onGranted func()) *permit {
	now := s.env.Now()
	if s.used+len(s.waiting)+len(s.late) == 0 && !env.IsRecent(s.decreasedAt, now, congestionMemory) {
		s.capacity, s.pauseFactor, s.resumesAt = s.maxCapacity, 0, 0
	}
	p := &permit{semaphore: s, lateAt: now + (deadline-now)/lateDivisor, onGranted: onGranted, initialGrantCount: s.grantCount}
	s.waiting = append(s.waiting, p)
	s.scheduleGrants()
	return p
}

// acquireFirst is acquire ahead of the claims that wait.
func (s *semaphore) acquireFirst(deadline time.Duration, onGranted func()) *permit {
	p := s.acquire(deadline, onGranted)
	s.waiting = slices.Insert(s.waiting[:len(s.waiting)-1], 0, p)
	return p
}

// reportCongestion halves the capacity, unless that has happened since p was granted.
func (p *permit) reportCongestion() {
	if p == nil || p.isReleased {
		return
	}
	p.isCongested = true
	if s := p.semaphore; p.grantedAt > s.decreasedAt {
		s.capacity, s.decreasedAt = max(min(s.capacity, s.used)/2, 1), s.env.Now()
	}
}

// pauseGrants delays the next round after that of p. It precedes the release of p.
func (p *permit) pauseGrants(succeeded bool, loadDelay time.Duration) {
	if p.isReleased || p.grantedAt == 0 {
		return
	}
	s := p.semaphore
	switch {
	case loadDelay == 0 || succeeded && !p.isCongested:
		if s.pauseFactor /= 2; s.pauseFactor < minPauseFactor {
			s.pauseFactor = 0
		}
	case !succeeded && p.isCongested && s.capacity == 1:
		s.pauseFactor = min(max(2*s.pauseFactor, minPauseFactor), maxPauseFactor)
	}
	if pause := min(time.Duration(s.pauseFactor)*loadDelay, maxPause); pause > 0 {
		pause = env.AddJitter(s.env, pause)
		s.resumesAt = s.env.Now() + pause
		s.env.After(pause, s.scheduleGrants)
	}
}

func (s *semaphore) endPause() {
	s.pauseFactor, s.resumesAt = 0, 0
	s.scheduleGrants()
}

// release ends or withdraws the claim. It is idempotent.
func (p *permit) release(succeeded bool) {
	if p == nil || p.isReleased {
		return
	}
	s := p.semaphore
	if succeeded {
		s.succeededAt = s.env.Now()
	}
	if p.grantedAt != 0 {
		if s.used--; succeeded && !p.isCongested && s.pauseFactor == 0 {
			s.capacity = min(s.capacity+1, s.maxCapacity)
		}
	}
	p.isReleased, p.onGranted, p.onRejected = true, nil, nil
	s.scheduleGrants()
}

func (s *semaphore) scheduleGrants() {
	if !s.isScheduled && len(s.waiting)+len(s.late) > 0 {
		s.isScheduled = true
		s.env.After(0, s.grant)
	}
}

func (s *semaphore) grant() {
	for s.sortOutLate(); s.used < s.capacity && s.env.Now() >= s.resumesAt && len(s.waiting)+len(s.late) > 0; s.sortOutLate() {
		var p *permit
		if len(s.waiting) > 0 {
			p, s.waiting = s.waiting[0], s.waiting[1:]
		} else {
			p, s.late = s.late[len(s.late)-1], s.late[:len(s.late)-1]
		}
		if !p.isReleased {
			p.grantedAt, s.used = s.env.Now(), s.used+1
			s.grantCount++
			p.onGranted()
		}
	}
	s.isScheduled = false
}

// sortOutLate moves the late claims at the head of waiting to late or rejects them, and drops withdrawn ones from both heads.
func (s *semaphore) sortOutLate() {
	for ; len(s.waiting) > 0 && (s.waiting[0].isReleased || s.waiting[0].lateAt < s.env.Now()); s.waiting = s.waiting[1:] {
		switch p := s.waiting[0]; {
		case p.isReleased:
		case p.onRejected != nil && len(s.waiting) > max(minRejectionLength, lateDivisor*(s.grantCount-p.initialGrantCount)):
			s.env.After(0, func() {
				if !p.isReleased {
					p.onRejected()
				}
			})
		default:
			s.late = append(s.late, p)
		}
	}
	for len(s.late) > 0 && s.late[0].isReleased {
		s.late = s.late[1:]
	}
}
