package group

import "time"

// Intervals that depend on round-trip times and not on the heartbeat.
const (
	// fastTick is the time that one step of a transition normally takes.
	fastTick = 400 * time.Millisecond
	// describeDelay gives a pushed fact time to arrive before the peer asks for it.
	describeDelay = 100 * time.Millisecond
	// roundTimeout is the duration of the first agreement round. Each round adds half of it.
	roundTimeout = 2 * time.Second
	// callTimeout is the deadline of a small request.
	callTimeout = 4 * time.Second
)

// timing holds the intervals that scale with the heartbeat. The comments give their values at
// the default heartbeat of 20 s.
type timing struct {
	heartbeat time.Duration
	// tick is the review interval of an idle membership: 5 s.
	tick time.Duration
	// debounce batches the changes to a report: 0.5 s.
	debounce time.Duration
	// probe is the time that a member or candidate has to answer: 5 s.
	probe time.Duration
	// overdue is the time within which a peer normally answers: 1.25 s.
	overdue time.Duration
	// repair separates two anti-entropy sessions before a handoff: 10 s.
	repair time.Duration
	// grace is the extra wait for running sources, and for the survivors of a recovery: 5 s.
	grace time.Duration
	// batch is the longest wait for learners, and the wait for a change of addresses only: 60 s.
	batch time.Duration
	// outage is how long members that fall silent together may return: 45 s.
	outage time.Duration
	// vacancy is the longest wait of a failure for others to share its epoch: 15 min.
	vacancy time.Duration
	// stall is the time after which an incomplete agreement or handoff is reported: 40 s.
	stall time.Duration
	// linger is how long a replaced membership stays a source: 30 s.
	linger time.Duration
	// pause is the longest silence that a member overlooks: 20 s.
	pause time.Duration
	// leaseMargin is the rest of a write lease at which a member renews it without a registration: 80 s.
	leaseMargin time.Duration
	// retention is how long records outlive the membership that needed them: 5 min.
	retention time.Duration
}

func newTiming(heartbeat time.Duration) timing {
	probe, overdue := max(heartbeat/4, 2*time.Second), max(heartbeat/16, time.Second)
	return timing{
		heartbeat:   heartbeat,
		tick:        heartbeat / 4,
		debounce:    heartbeat / 40,
		probe:       probe,
		overdue:     overdue,
		repair:      heartbeat / 2,
		grace:       max(heartbeat/4, time.Second),
		batch:       3 * heartbeat,
		outage:      heartbeat * 9 / 4,
		vacancy:     45 * heartbeat,
		stall:       max(2*heartbeat, 8*roundTimeout),
		linger:      heartbeat * 3 / 2,
		pause:       max(heartbeat, 2*callTimeout),
		leaseMargin: max(4*heartbeat, 2*callTimeout),
		retention:   15 * heartbeat,
	}
}
