package readwindow

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// lateDivisor gives the part of its timeout after which a waiting round is late.
	lateDivisor = 4
	// A window of one round is still too large if many clients share a group. Each further round that an overload fails
	// doubles the pause before the next, within these limits, and each success takes a fifth off.
	minPause, maxPause = time.Second, 8 * time.Second
	// A success within maxPromptRound has met no long queue, and halves the pause.
	maxPromptRound    = 500 * time.Millisecond
	backgroundDivisor = 4
	// congestionMemory is how long an idle window keeps a reduced capacity.
	congestionMemory = 5 * time.Second
)

// semaphore is a congestion window of rounds. Its capacity halves when a round meets congestion, and grows
// with each that succeeds without. The excess of an overload thus waits in the client, where it costs nothing.
//
// Rounds start in order of arrival. One that has spent a quarter of its time in the queue yields to all others,
// because an overloaded client would otherwise start each round too late to finish it.
type semaphore struct {
	env                         env.Env
	maxCapacity, capacity, used int
	decreasedAt, succeededAt    time.Duration
	// waiting and late are in order of arrival. The newest of late is admitted first.
	waiting, late []*permit
	// background gets one in backgroundDivisor grants while others wait. grantCount counts those since its last.
	background  []*permit
	grantCount  int
	isScheduled bool
	// pause is zero unless the capacity is 1. No round starts before resumesAt.
	pause, resumesAt, lengthenedAt time.Duration
}

func newSemaphore(e env.Env, maxCapacity int) semaphore {
	return semaphore{env: e, maxCapacity: maxCapacity, capacity: maxCapacity}
}

// permit is one round's claim on a semaphore. A nil permit ignores reportCongestion and release.
type permit struct {
	semaphore *semaphore
	onGranted func()
	// grantedAt is zero while the claim waits.
	lateAt, grantedAt time.Duration
	// isOverloaded says that the congestion is no outage or loss.
	isCongested, isOverloaded, isReleased bool
}

// acquire runs onGranted later, once the semaphore has capacity. With isFirst, the claim precedes those that wait.
func (s *semaphore) acquire(isFirst bool, deadline time.Duration, onGranted func()) *permit {
	now := s.env.Now()
	if s.used+s.countClaims() == 0 && !env.IsRecent(s.decreasedAt, now, congestionMemory) && !s.isPausing() {
		s.capacity, s.pause = s.maxCapacity, 0
	}
	p := &permit{semaphore: s, lateAt: now + (deadline-now)/lateDivisor, onGranted: onGranted}
	switch {
	case deadline == Background:
		s.background = append(s.background, p)
	case isFirst:
		s.waiting = slices.Insert(s.waiting, 0, p)
	default:
		s.waiting = append(s.waiting, p)
	}
	s.scheduleGrants()
	return p
}

func (s *semaphore) countClaims() int { return len(s.waiting) + len(s.late) + len(s.background) }

func (s *semaphore) isPausing() bool {
	return s.pause > 0 && s.env.Now() < s.resumesAt+congestionMemory
}

// reportCongestion halves the capacity, unless that has happened since p was granted.
func (p *permit) reportCongestion(isOverloaded bool) {
	if p == nil || p.isReleased {
		return
	}
	p.isCongested, p.isOverloaded = true, isOverloaded
	if s := p.semaphore; p.grantedAt > s.decreasedAt {
		s.capacity, s.decreasedAt = max(min(s.capacity, s.used)/2, 1), s.env.Now()
	}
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
		s.used--
		s.adjust(p, succeeded && !p.isCongested)
	}
	p.isReleased, p.onGranted = true, nil
	s.scheduleGrants()
}

// adjust handles the end of the round of p. Rounds that have run together lengthen the pause once.
func (s *semaphore) adjust(p *permit, succeeded bool) {
	switch now := s.env.Now(); {
	case p.isOverloaded && s.capacity == 1:
		if s.pause == 0 || p.grantedAt > s.lengthenedAt {
			s.pause, s.lengthenedAt = min(max(2*s.pause, minPause), maxPause), now
		}
	case succeeded && s.pause > minPause/2 && now-p.grantedAt < maxPromptRound:
		s.pause /= 2
	case succeeded && s.pause > minPause/2:
		s.pause -= s.pause / 5
	case succeeded:
		s.pause, s.capacity = 0, min(s.capacity+1, s.maxCapacity)
	}
	if s.pause > 0 {
		pause := env.AddJitter(s.env, s.pause)
		s.resumesAt = s.env.Now() + pause
		s.env.After(pause, s.scheduleGrants)
	}
}

// shortenPause handles a sign that the overload is over.
func (s *semaphore) shortenPause() {
	s.pause /= 4
	if s.pause < minPause {
		s.pause = 0
	}
	s.resumesAt = min(s.resumesAt, s.env.Now())
	s.scheduleGrants()
}

func (s *semaphore) endPause() {
	s.pause = 0
	s.shortenPause()
}

func (s *semaphore) scheduleGrants() {
	if !s.isScheduled && s.countClaims() > 0 {
		s.isScheduled = true
		s.env.After(0, s.grant)
	}
}

func (s *semaphore) grant() {
	for s.sortOutLate(); s.used < s.capacity && s.env.Now() >= s.resumesAt && s.countClaims() > 0; s.sortOutLate() {
		var p *permit
		s.grantCount++
		switch {
		case len(s.background) > 0 && (s.grantCount >= backgroundDivisor || len(s.background) == s.countClaims()):
			p, s.background, s.grantCount = s.background[0], s.background[1:], 0
		case len(s.waiting) > 0:
			p, s.waiting = s.waiting[0], s.waiting[1:]
		default:
			p, s.late = s.late[len(s.late)-1], s.late[:len(s.late)-1]
		}
		if !p.isReleased {
			p.grantedAt, s.used = s.env.Now(), s.used+1
			p.onGranted()
		}
	}
	s.isScheduled = false
}

// sortOutLate moves the late claims at the head of waiting to late, and drops withdrawn ones from both heads.
func (s *semaphore) sortOutLate() {
	for ; len(s.waiting) > 0 && (s.waiting[0].isReleased || s.waiting[0].lateAt < s.env.Now()); s.waiting = s.waiting[1:] {
		if !s.waiting[0].isReleased {
			s.late = append(s.late, s.waiting[0])
		}
	}
	for len(s.late) > 0 && s.late[0].isReleased {
		s.late = s.late[1:]
	}
}
