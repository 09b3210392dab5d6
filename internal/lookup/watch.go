package lookup

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

// MaxWatches limits the concurrent watches of one client.
const MaxWatches = 1024

const (
	// subscriptionCount is the number of members that notify one watch.
	subscriptionCount = 3
	// renewalInterval, with its jitter, stays below message.SubscriptionLease.
	renewalInterval = 22 * time.Second
	// subscribeTimeout is the time after which a silent member is replaced.
	subscribeTimeout = time.Second
	// pollInterval separates the quorum reads that bound the delay if all notifications fail.
	pollInterval = time.Minute
	// minPollDelay is the time that a write gets to reach the other members after its first notification.
	minPollDelay = 150 * time.Millisecond
)

// watch follows one key for all Watch calls of a client. A notification only starts a quorum read,
// because the pushed version may be a failed write that outranks later saved ones.
type watch struct {
	*Client
	key       keyspace.Key
	listeners []*listener

	// confirmed is the newest version that a quorum read has confirmed, and announced the latest
	// one that a member has shown. serial is that of the latest Subscribe.
	confirmed, announced record.Version
	serial               uint64
	// unconfirmed is the result of the latest read if too few members held it, and else zero.
	unconfirmed record.Version
	// retryCount counts the consecutive reads that failed, or did not confirm announced.
	retryCount int
	// pollAt is the time of the next quorum read, if cancelPoll is set. cancelRead is set while one runs.
	pollAt                 time.Duration
	cancelPoll, cancelRead env.Cancel
	subscriptions          [subscriptionCount]subscription
}

// listener is one Watch call.
type listener struct {
	onChange func(GetResult)
	// version and isExpired describe the latest result, once hasResult is set.
	version              record.Version
	isExpired, hasResult bool
}

// subscription is the lease at one member.
type subscription struct {
	slot                    int
	failureCount            int
	cancelCall, cancelTimer env.Cancel
}

// Watch passes the current state of key to onChange, and then each newer version and each expiry
// that it learns of, in order. It may skip versions that follow each other closely. It retries
// while the key is unavailable; the only error is for exceeding MaxWatches, and is final.
func (c *Client) Watch(key keyspace.Key, onChange func(GetResult)) env.Cancel {
	if c.watchCount >= MaxWatches {
		return c.env.After(0, func() { onChange(GetResult{Err: fmt.Errorf("%w: the client has %d watches", ErrQuota, MaxWatches)}) })
	}
	w, added := c.watches[key], &listener{onChange: onChange}
	if w == nil {
		w = &watch{Client: c, key: key}
		c.watches[key] = w
	}
	c.watchCount++
	w.listeners = append(w.listeners, added)
	w.schedulePoll(0)
	return func() { w.removeListener(added) }
}

// removeListener stops w with its last listener.
func (w *watch) removeListener(removed *listener) {
	index := slices.Index(w.listeners, removed)
	if index < 0 {
		return
	}
	w.watchCount--
	if w.listeners = slices.Delete(w.listeners, index, index+1); len(w.listeners) > 0 {
		return
	}
	delete(w.watches, w.key)
	w.cancelPoll.Stop()
	w.cancelRead.Stop()
	for index := range w.subscriptions {
		w.subscriptions[index].cancelCall.Stop()
		w.subscriptions[index].cancelTimer.Stop()
	}
}

// schedulePoll makes a quorum read start no later than after delay.
func (w *watch) schedulePoll(delay time.Duration) {
	if pollAt := w.env.Now() + delay; w.cancelPoll == nil || pollAt < w.pollAt {
		w.cancelPoll.Stop()
		w.pollAt, w.cancelPoll = pollAt, w.env.After(delay, w.poll)
	}
}

func (w *watch) poll() {
	if w.cancelPoll = nil; w.cancelRead != nil {
		w.schedulePoll(minPollDelay)
		return
	}
	// The read may be too old for a listener that is added meanwhile.
	listeners := slices.Clone(w.listeners)
	var options GetOptions
	if w.retryCount > 1 {
		// A write in progress would be confirmed by now. One holder of a failed write must not hide older versions.
		options.ignored = w.unconfirmed
	}
	w.cancelRead = w.readQuorum(w.key, options, func(seen observation) {
		w.cancelRead = nil
		if !w.applyObservation(seen) {
			return
		}
		for _, l := range listeners {
			if slices.Contains(w.listeners, l) {
				l.deliver(seen.GetResult)
			}
		}
	})
}

// applyObservation schedules the next read, and reports whether the listeners may receive seen.
func (w *watch) applyObservation(seen observation) bool {
	version := getVersion(seen.Record)
	if version.Compare(w.announced) > 0 {
		w.announced = version
	}
	// A version that Get has returned is the client's minimum, confirmed or not.
	isAccepted := seen.Err == nil && (seen.isConfirmed || version == w.cache.getMinVersion(w.key))
	if w.unconfirmed = version; isAccepted {
		w.cache.remember(seen)
		w.confirmed, w.unconfirmed = version, record.Version{}
	}
	if isAccepted && w.confirmed == w.announced {
		w.retryCount = 0
		w.schedulePoll(env.AddJitter(w.env, pollInterval))
	} else {
		w.scheduleRetry(seen.Err != nil)
	}
	if r := seen.Record; r != nil && r.ExpiresAt != 0 && !seen.Expired {
		// Past the expiry, the delay grows with the apparent error of the local clock.
		w.schedulePoll(min(max(time.Unix(int64(r.ExpiresAt), 0).Sub(w.env.WallTime()).Abs(), minPollDelay), 2*pollInterval))
	}
	if seen.Err == nil && w.subscriptions[0].cancelTimer == nil {
		for index := range w.subscriptions {
			w.subscribe(&w.subscriptions[index])
		}
	}
	return isAccepted
}

// scheduleRetry backs off to the usual interval if a version stays unconfirmed, and less after an error.
func (w *watch) scheduleRetry(hasFailed bool) {
	maxDelay := pollInterval
	if hasFailed {
		maxDelay = DefaultTimeout
	}
	w.schedulePoll(env.AddJitter(w.env, ratelimit.ComputeBackoff(2*minPollDelay, maxDelay, w.retryCount)))
	w.retryCount++
}

// deliver passes result on if it is new to l.
func (l *listener) deliver(result GetResult) {
	version := getVersion(result.Record)
	if order := version.Compare(l.version); !l.hasResult || order > 0 || order == 0 && result.Expired && !l.isExpired {
		l.version, l.isExpired, l.hasResult = version, result.Expired, true
		l.onChange(result)
	}
}

// subscribe moves s to a random member, so that one that withholds is replaced within a lease.
func (w *watch) subscribe(s *subscription) {
	s.cancelCall.Stop()
	s.cancelTimer.Stop()
	s.failureCount++
	s.cancelTimer = w.env.After(ratelimit.ComputeBackoff(subscribeTimeout, renewalInterval, s.failureCount-1), func() { w.subscribe(s) })
	group := w.router.FindRoute(w.key)
	if group == nil {
		return
	}
	s.slot = w.chooseNotifier(group)
	options := rpc.CallOptions{Timeout: message.SubscriptionLease, Stream: true, ReplySize: recordReplySize}
	member, isFirstReply, latest := group.Config.Contact(s.slot), true, w.confirmed
	// The serial follows the clock, because a peer keeps its ID across restarts.
	w.serial = max(w.serial+1, uint64(max(w.env.WallTime().UnixMilli(), 0)))
	s.cancelCall = w.transport.Call(member, &message.Subscribe{Key: w.key, Known: w.confirmed, Serial: w.serial}, options, func(reply message.Message, _ error) {
		voteReply, pushed := message.UnpackVoteReply(reply)
		if voteReply == nil {
			return
		}
		if isFirstReply && (voteReply.Status != message.VoteVersion || w.router.FindRef(voteReply.Ref) == nil) {
			w.router.Fetch(member, w.key, nil, func(*routing.Route, error) {})
		}
		if isFirstReply && voteReply.Status == message.VoteVersion {
			s.cancelTimer.Stop()
			s.failureCount, s.cancelTimer = 0, w.env.After(env.AddJitter(w.env, renewalInterval), func() { w.subscribe(s) })
		}
		isFirstReply = false
		// A member that repeats versions would cause a read each time.
		if version := getVersion(pushed); version.Compare(latest) > 0 {
			latest = version
			w.handleNotification(pushed)
		}
	})
}

// chooseNotifier prefers members that have an address and no other subscription of w.
func (w *watch) chooseNotifier(group *routing.Route) int {
	var used ring.Slots
	for _, other := range w.subscriptions {
		if other.cancelCall != nil {
			used = used.With(other.slot)
		}
	}
	return w.ranker.Rank(group.Config, group.Config.AllSlots(), func(slot int) time.Duration {
		penalty := time.Duration(w.env.Random().Int64N(int64(time.Second)))
		if !group.Frontends.Has(slot) {
			penalty += 2 * time.Second
		}
		if used.Has(slot) {
			penalty += 4 * time.Second
		}
		return penalty
	})[0]
}

// handleNotification starts a read if pushed is authentic and newer than the confirmed version.
func (w *watch) handleNotification(pushed *record.Record) {
	if pushed.Version().Compare(w.confirmed) <= 0 || pushed.VerifyForKey(w.network.ID, w.key) != nil {
		return
	}
	if version := pushed.Version(); version != w.announced {
		w.announced, w.retryCount = version, 0
		w.schedulePoll(minPollDelay)
	}
}
