package watch

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

const (
	// ReadTimeout exceeds that of a get, because no caller can choose it, and a failed read withdraws the state.
	ReadTimeout = 30 * time.Second
	// minPollDelay is the time that a write gets to reach the other members after one has shown it.
	minPollDelay = 300 * time.Millisecond
	// maxRetryDelay separates the reads of an unavailable key.
	maxRetryDelay = 10 * time.Second
	// maxExpiryDelay keeps a distant expiry time from overflowing a timer.
	maxExpiryDelay = 24 * time.Hour
)

// watch follows one key for all of its listeners.
type watch struct {
	set *Set
	key keyspace.Key
	// index is that in Set.watches.
	index     int
	listeners []*listener

	// current is the latest accepted state, and version that of its record. isFresh is false before the
	// first one, and from an error until the next.
	current Result
	version record.Version
	isFresh bool
	// announced is the latest authentic version that a member has shown. unconfirmed is the result
	// of the latest read if too few members held it, and else zero.
	announced, unconfirmed record.Version
	// retryCount counts the consecutive reads that failed, or did not confirm announced. unconfirmedCount
	// counts only those since announced that ended with an unconfirmed result.
	retryCount, unconfirmedCount int
	// pollAt is the time of the next quorum read, if cancelPoll is set. cancelRead is set while one runs.
	pollAt                               time.Duration
	cancelPoll, cancelRead, cancelExpiry env.Cancel
	// isDue is set while the watch waits in the readQueue, and readRange is the range for which the running read counts.
	isDue     bool
	readRange *rangeReads
	// expiryReadCount counts the reads for the expiry of the current version.
	expiryReadCount int
	// verifiedAt is when the age of the state began. The latest successful check was sent at checkedAt. The next is due at
	// checkAt, which is zero until the first.
	verifiedAt, checkedAt, checkAt time.Duration

	subscriptions [subscriptionCount]subscription
	// pushed is the latest authentic record that a notification has named, or nil.
	pushed *record.Record
}

// listener is one call of Set.Add.
type listener struct {
	onChange    func(Result)
	hasEnded    func() bool
	isAuxiliary bool
	// state describes the latest result. hasRead is set once a read that began after Add has succeeded.
	state   listenerState
	hasRead bool
}

type listenerState struct {
	version                                  record.Version
	isExpired, isPartial, isFresh, hasResult bool
}

func (w *watch) stop() {
	w.cancelPoll.Stop()
	w.cancelExpiry.Stop()
	w.isDue, w.isFresh = false, false
	if w.cancelRead != nil {
		w.cancelRead()
		w.set.endRead(w)
	}
	w.endSubscriptions()
}

// schedulePoll makes a quorum read start no later than after delay.
func (w *watch) schedulePoll(delay time.Duration) {
	if pollAt := w.set.env.Now() + delay; w.cancelPoll == nil || pollAt < w.pollAt {
		w.cancelPoll.Stop()
		w.pollAt, w.cancelPoll = pollAt, w.set.env.After(delay, w.poll)
	}
}

func (w *watch) poll() {
	w.cancelPoll = nil
	if w.cancelRead != nil {
		w.schedulePoll(minPollDelay)
	} else if !w.isDue {
		w.isDue = true
		w.set.enqueueRead(w)
		w.set.startDueReads()
	}
}

func (w *watch) startRead() {
	var ignored record.Version
	if w.unconfirmedCount > 1 {
		// A write in progress would be confirmed by now. One holder of a failed write must not hide older versions.
		ignored = w.unconfirmed
	}
	listeners, requestedAt := slices.Clone(w.listeners), w.set.env.Now()
	// Only a state that was delivered has a bound on its age.
	w.cancelRead = w.set.reader.ReadQuorum(w.key, ignored, !w.isFresh, func(result Result, isConfirmed bool) {
		w.set.countOutcome(w.readRange, result.Err == nil)
		w.set.endRead(w)
		isAccepted := w.evaluateResult(result, isConfirmed)
		switch {
		case isAccepted:
			for _, l := range listeners {
				l.hasRead = true
			}
			w.verifiedAt = max(w.verifiedAt, requestedAt)
			w.accept(result, isConfirmed)
		case result.Err != nil && ignored.Sequence == 0:
			w.reportError(result.Err)
		}
	})
}

// reportError withdraws the state of the key until a read succeeds.
func (w *watch) reportError(err error) {
	w.isFresh = false
	w.deliver(Result{Err: err})
}

// evaluateResult schedules the next read, and reports whether the listeners may receive result.
func (w *watch) evaluateResult(result Result, isConfirmed bool) (isAccepted bool) {
	version := result.getVersion()
	if record.IsChange(w.key, version, w.announced) {
		w.announced, w.unconfirmedCount = version, 0
	}
	// A version that the client has returned is its minimum, confirmed or not.
	isCurrent := version.Compare(w.version) >= 0 && (isConfirmed || version == w.set.reader.GetMinVersion(w.key))
	isAccepted = result.Err == nil && (isCurrent || result.Listing != nil)
	w.unconfirmed = version
	if isAccepted {
		w.unconfirmed = record.Version{}
	} else if result.Err == nil {
		w.unconfirmedCount++
	}
	delay := w.set.scaleInterval(minPollInterval, pollIntervalPerKey)
	hasTimedOut := result.Listing != nil && result.Listing.IsPartial && len(result.Listing.OverfullTags) == 0
	if isAccepted && version == w.announced && !hasTimedOut {
		w.retryCount = 0
	} else {
		if !isAccepted && (w.set.relays == nil || !w.set.relays.isDisconnected) {
			delay = maxRetryDelay
		}
		// The delay triples, so a failed write that never spreads costs only a few reads.
		backoff := minPollDelay
		for count := 0; count < w.retryCount && backoff < delay; count++ {
			backoff *= 3
		}
		delay = env.AddJitter(w.set.env, min(backoff, delay))
		w.retryCount++
	}
	w.schedulePoll(delay)
	return isAccepted
}

// accept makes result the state of the key.
func (w *watch) accept(result Result, isConfirmed bool) {
	if !w.isFresh {
		w.renewSubscriptions()
	}
	w.set.reader.Remember(result, isConfirmed)
	version := result.getVersion()
	if version != w.version {
		w.expiryReadCount = 0
	}
	w.current, w.version, w.isFresh = result, version, true
	w.scheduleExpiry()
	w.deliver(result)
}

// scheduleExpiry starts a read when the current value expires, and backs off while the members disagree.
func (w *watch) scheduleExpiry() {
	w.cancelExpiry.Stop()
	r := w.current.Record
	if r == nil || r.ExpiresAt == 0 || w.current.Expired {
		return
	}
	now, isRecent := w.set.getNetworkTime(w.key)
	delay := min(time.Unix(int64(r.ExpiresAt), 0).Sub(now), maxExpiryDelay)
	if delay < 0 && !isRecent {
		// The measurement calls scheduleExpiry again.
		return
	}
	if delay > 0 {
		w.expiryReadCount = 0
	}
	w.cancelExpiry = w.set.env.After(max(delay, 0)+ratelimit.ComputeBackoff(minPollDelay, maxExpiryDelay, w.expiryReadCount), func() {
		w.expiryReadCount++
		w.schedulePoll(0)
	})
}

// deliver passes result to each listener for which it is a change. A callback may remove listeners.
func (w *watch) deliver(result Result) {
	state := listenerState{hasResult: true}
	if result.Err == nil {
		state.version, state.isExpired, state.isFresh = w.version, result.Expired, true
		state.isPartial = result.Listing != nil && result.Listing.IsPartial
	}
	for _, l := range slices.Clone(w.listeners) {
		if l.state != state && (l.hasRead || result.Err != nil) && slices.Contains(w.listeners, l) {
			l.state = state
			l.onChange(result)
		}
	}
}
