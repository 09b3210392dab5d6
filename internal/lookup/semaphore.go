package lookup

import (
	"pollen.example/pollen/internal/env"
)

// semaphore admits weighted operations in order of arrival.
type semaphore struct {
	env            env.Env
	capacity, used int
	waiting        []*permit
	isScheduled    bool
}

// permit is one operation's claim on a semaphore.
type permit struct {
	weight                int
	onGranted             func()
	isGranted, isReleased bool
}

// acquire runs onGranted later, once weight fits. It returns the function that releases or
// withdraws the claim, or nil if too many operations wait.
func (s *semaphore) acquire(weight int, onGranted func()) (release env.Cancel) {
	if len(s.waiting) >= maxWaitingCalls {
		return nil
	}
	p := &permit{weight: min(weight, s.capacity), onGranted: onGranted}
	s.waiting = append(s.waiting, p)
	s.scheduleGrants()
	return func() {
		if p.isGranted && !p.isReleased {
			s.used -= p.weight
		}
		p.isReleased, p.onGranted = true, nil
		s.scheduleGrants()
	}
}

func (s *semaphore) scheduleGrants() {
	if !s.isScheduled && len(s.waiting) > 0 {
		s.isScheduled = true
		s.env.After(0, s.grant)
	}
}

func (s *semaphore) grant() {
	for len(s.waiting) > 0 && (s.waiting[0].isReleased || s.used+s.waiting[0].weight <= s.capacity) {
		p := s.waiting[0]
		s.waiting = s.waiting[1:]
		if !p.isReleased {
			p.isGranted, s.used = true, s.used+p.weight
			p.onGranted()
		}
	}
	s.isScheduled = false
}

// getDemand returns the weight in use plus the number of waiting operations.
func (s *semaphore) getDemand() int { return s.used + len(s.waiting) }
