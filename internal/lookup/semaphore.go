package lookup

import (
	"time"

	"pollen.example/pollen/internal/env"
)

// semaphore admits reads in order of arrival. A read that has spent half of its time in the queue
// yields to all others, because an overloaded client would otherwise start each read too late to finish it.
type semaphore struct {
	env            env.Env
	capacity, used int
	// waiting and late are in order of arrival. The newest of late is admitted first.
	waiting, late []*permit
	isScheduled   bool
}

// permit is one read's claim on a semaphore.
type permit struct {
	lateAt                time.Duration
	onGranted             func()
	isGranted, isReleased bool
}

// acquire runs onGranted later, once the semaphore has capacity. It returns the function that releases
// or withdraws the claim.
func (s *semaphore) acquire(deadline time.Duration, onGranted func()) (release env.Cancel) {
	p := &permit{lateAt: s.env.Now() + (deadline-s.env.Now())/2, onGranted: onGranted}
	s.waiting = append(s.waiting, p)
	s.scheduleGrants()
	return func() {
		if p.isGranted && !p.isReleased {
			s.used--
		}
		p.isReleased, p.onGranted = true, nil
		s.scheduleGrants()
	}
}

func (s *semaphore) scheduleGrants() {
	if !s.isScheduled && len(s.waiting)+len(s.late) > 0 {
		s.isScheduled = true
		s.env.After(0, s.grant)
	}
}

func (s *semaphore) grant() {
	for s.sortOutLate(); s.used < s.capacity && len(s.waiting)+len(s.late) > 0; s.sortOutLate() {
		var p *permit
		if len(s.waiting) > 0 {
			p, s.waiting = s.waiting[0], s.waiting[1:]
		} else {
			p, s.late = s.late[len(s.late)-1], s.late[:len(s.late)-1]
		}
		if !p.isReleased {
			p.isGranted, s.used = true, s.used+1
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
