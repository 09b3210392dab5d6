// Package timing holds the intervals and timeouts of the membership protocol. Safety depends on none of them.
package timing

import "time"

// Intervals that depend on round-trip times and not on the heartbeat.
const (
	// FastTick is the time that one step of a transition normally takes.
	FastTick = 400 * time.Millisecond
	// DescribeDelay gives a pushed fact time to arrive before the peer asks for it.
	DescribeDelay = 100 * time.Millisecond
	// RoundTimeout is the duration of the first agreement round. Each round adds half of it.
	RoundTimeout = 2 * time.Second
	// CallTimeout is the deadline of a small request.
	CallTimeout = 4 * time.Second
)

// Intervals holds the intervals that scale with the heartbeat. The comments give their values at
// the default heartbeat of 20 s.
type Intervals struct {
	Heartbeat time.Duration
	// Tick is the review interval of an idle membership: 5 s.
	Tick time.Duration
	// Debounce batches the changes to a report: 0.5 s.
	Debounce time.Duration
	// Probe is the time that a member or candidate has to answer: 5 s.
	Probe time.Duration
	// Overdue is the time within which a peer normally answers: 1.25 s.
	Overdue time.Duration
	// Repair separates two anti-entropy sessions before a handoff: 10 s.
	Repair time.Duration
	// Grace is the extra wait for running sources, and for the survivors of a recovery: 5 s.
	Grace time.Duration
	// Batch is the longest wait for learners, and the wait for a change of addresses only: 60 s.
	Batch time.Duration
	// Outage is how long members that fall silent together may return: 45 s.
	Outage time.Duration
	// Vacancy is the longest wait of a failure for others to share its epoch: 15 min.
	Vacancy time.Duration
	// Stall is the time after which an incomplete agreement or handoff is reported: 40 s.
	Stall time.Duration
	// Linger is how long a replaced membership stays a source: 30 s.
	Linger time.Duration
	// Pause is the longest silence that a member overlooks: 20 s.
	Pause time.Duration
	// LeaseMargin is the rest of a write lease at which a member renews it without a registration: 80 s.
	LeaseMargin time.Duration
	// Retention is how long records outlive the membership that needed them: 5 min.
	Retention time.Duration
}

// NewIntervals returns the intervals of a network with heartbeat.
func NewIntervals(heartbeat time.Duration) *Intervals {
	probe, overdue := max(heartbeat/4, 2*time.Second), max(heartbeat/16, time.Second)
	return &Intervals{
		Heartbeat:   heartbeat,
		Tick:        heartbeat / 4,
		Debounce:    heartbeat / 40,
		Probe:       probe,
		Overdue:     overdue,
		Repair:      heartbeat / 2,
		Grace:       max(heartbeat/4, time.Second),
		Batch:       3 * heartbeat,
		Outage:      heartbeat * 9 / 4,
		Vacancy:     45 * heartbeat,
		Stall:       max(2*heartbeat, 8*RoundTimeout),
		Linger:      heartbeat * 3 / 2,
		Pause:       max(heartbeat, 2*CallTimeout),
		LeaseMargin: max(4*heartbeat, 2*CallTimeout),
		Retention:   15 * heartbeat,
	}
}

// TrackCondition keeps in *since the time at which a condition began to hold, or zero.
func TrackCondition(since *time.Duration, now time.Duration, holds bool) {
	if !holds {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}
