package watch

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
)

// A subscription can end without notice, so silence proves nothing. The age of a state is the time since the
// request of its latest verification: a quorum read, or a check, which is the renewal of one subscription. As it
// grows, the watch checks at further members, then reads a quorum, and finally reports an error.
const (
	maxAge = 57 * time.Second
	// The interval of the checks grows with the number of keys up to defaultCheckInterval. Keys in different ranges share no
	// request, so their number extends it further, until only minCheckMargin is left for a failure.
	minCheckInterval, checkIntervalPerKey, defaultCheckInterval = 7 * time.Second, time.Second, 35 * time.Second
	checkIntervalPerRange, minCheckMargin                       = 175 * time.Millisecond, 5 * time.Second
	// The margin is divided into marginStepCount steps. Each of the first checks at another member, and the last ones are for the read.
	marginStepCount, readStep = 5, 2
	// leaseMargin lets a lease overlap with the next one.
	leaseMargin   = 10 * time.Second
	checkInterval = time.Second
	// countInterval separates two counts of the ranges.
	countInterval = 5 * time.Second
)

var errUnverified = fmt.Errorf("%w: no member has verified the state for %s", routing.ErrUnavailable, maxAge)

func (s *Set) computeCheckInterval() time.Duration {
	if env.TryStartInterval(s.env, &s.countedAt, countInterval) {
		prefixes := map[keyspace.Prefix]bool{}
		for _, w := range s.watches {
			prefixes[s.estimatePrefix(w.key)] = true
		}
		s.rangeCount = len(prefixes)
	}
	ofKeys := min(max(time.Duration(len(s.watches))*checkIntervalPerKey, minCheckInterval), defaultCheckInterval)
	margin := overload.ExtendTimeout(s.transport, minCheckMargin, overload.Fallback)
	return max(ofKeys, min(time.Duration(s.rangeCount)*checkIntervalPerRange, maxAge-margin))
}

func (s *Set) estimatePrefix(key keyspace.Key) keyspace.Prefix {
	if route := s.router.FindRoute(key); route != nil {
		return route.Config.Prefix
	}
	return key.Prefix(s.router.EstimateDepth())
}

// markChecked records that the reply to a request of sentAt has shown no state after the current one.
func (w *watch) markChecked(sentAt time.Duration) {
	interval := w.set.computeCheckInterval()
	switch {
	case w.checkAt == 0:
		// A random phase spreads the checks of keys that have started together.
		w.checkAt = sentAt + interval/4 + time.Duration(w.set.env.Random().Int64N(int64(interval*3/4)))
	case sentAt > w.checkedAt+interval/8:
		w.checkAt = sentAt + interval
	default:
		w.checkAt = max(w.checkAt, sentAt+interval/4)
	}
	w.verifiedAt, w.checkedAt = max(w.verifiedAt, sentAt), sentAt
}

// checkAges takes the step that the age of each state requires.
func (s *Set) checkAges() {
	s.cancelChecks = s.env.After(checkInterval, s.checkAges)
	now, interval := s.env.Now(), s.computeCheckInterval()
	step := (maxAge - max(interval, defaultCheckInterval)) / marginStepCount
	var shareable []*subscription
	for _, w := range slices.Clone(s.watches) {
		age, next := now-w.verifiedAt, w.findNextSubscription()
		isCheckQueued := slices.ContainsFunc(w.subscriptions[:], func(other subscription) bool { return other.isQueued && other.isUrgent })
		switch {
		case len(w.listeners) == 0:
			// A callback has removed the watch.
		case age >= maxAge:
			if w.isFresh {
				w.schedulePoll(0)
			}
			w.reportError(errUnverified)
		case !w.isFresh || isCheckQueued:
		case age >= maxAge-(marginStepCount-readStep)*step && w.cancelRead == nil:
			w.schedulePoll(0)
		case next == nil || w.checkAt == 0:
		case now >= w.checkAt || now >= next.renewAt:
			w.checkAt = now + min(step, interval)
			next.renew(true)
		case now >= w.checkedAt+interval/2 && now < next.movesAt:
			shareable = append(shareable, next)
		}
	}
	for _, next := range shareable {
		s.shareRenewal(next)
	}
	s.sendBatches()
	s.startDueReads()
}

// findNextSubscription returns the idle subscription with the oldest request, or nil.
func (w *watch) findNextSubscription() (next *subscription) {
	for index := range w.subscriptions {
		if s := &w.subscriptions[index]; s.isIdle() && (next == nil || s.sentAt < next.sentAt) {
			next = s
		}
	}
	return next
}
