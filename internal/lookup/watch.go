package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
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
	// minPollDelay separates the reads that an expiry or a notification causes.
	minPollDelay = 500 * time.Millisecond
	// maxBoundAge limits the age of a clockBound, and so the drift that it can accumulate.
	maxBoundAge = 5 * time.Minute
)

// watch is one Watch.
type watch struct {
	*Client
	key      keyspace.Key
	onChange func(GetResult)

	// delivered is the latest result, and version that of its record. Both are valid once
	// hasDelivered is set.
	delivered    GetResult
	version      record.Version
	hasDelivered bool
	// bound shows that a pushed record is live.
	bound clockBound
	// serial is that of the latest Subscribe. It follows the clock, because a peer keeps its ID across restarts.
	serial uint64

	failureCount int
	// pollAt is the time of the next quorum read, or zero. cancelRead is set while one runs.
	pollAt                 time.Duration
	cancelPoll, cancelRead env.Cancel
	subscriptions          [subscriptionCount]subscription
	isStopped              bool
}

// clockBound says that the members' time was below unixSeconds when a read began. It depends on the
// rate of the local clocks, and not on their setting. The zero clockBound is invalid.
type clockBound struct {
	unixSeconds uint64
	startedAt   time.Duration
	// startWallTime measures a suspend, during which the monotonic clock stops.
	startWallTime time.Time
}

// precedes reports whether b proves that the members' time is still below unixSeconds.
func (b clockBound) precedes(e env.Env, unixSeconds uint64) bool {
	age := max(e.Now()-b.startedAt, e.WallTime().Sub(b.startWallTime))
	return age <= maxBoundAge && float64(b.unixSeconds)+age.Seconds() <= float64(unixSeconds)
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
	c.watchCount++
	w := &watch{Client: c, key: key, onChange: onChange}
	w.poll()
	return w.stop
}

func (w *watch) stop() {
	if w.isStopped {
		return
	}
	w.isStopped = true
	w.watchCount--
	w.cancelPoll.Stop()
	w.cancelRead.Stop()
	for index := range w.subscriptions {
		w.subscriptions[index].cancelCall.Stop()
		w.subscriptions[index].cancelTimer.Stop()
	}
}

func (w *watch) poll() {
	if w.pollAt = 0; w.cancelRead != nil {
		w.schedulePoll(minPollDelay)
		return
	}
	bound := clockBound{startedAt: w.env.Now(), startWallTime: w.env.WallTime()}
	w.cancelRead = w.Get(w.key, GetOptions{}, func(result GetResult) {
		if w.cancelRead = nil; result.Err != nil {
			w.failureCount++
			w.schedulePoll(4 * computeBackoff(w.env, w.failureCount))
			return
		}
		if r := result.Record; r != nil && r.ExpiresAt != 0 && !result.Expired && !w.bound.precedes(w.env, r.ExpiresAt) {
			bound.unixSeconds = r.ExpiresAt
			w.bound = bound
		}
		isFirst := !w.hasDelivered
		w.failureCount = 0
		w.schedulePoll(env.AddJitter(w.env, pollInterval))
		w.deliver(result)
		for index := 0; isFirst && !w.isStopped && index < subscriptionCount; index++ {
			w.subscribe(&w.subscriptions[index])
		}
	})
}

// schedulePoll makes a quorum read start no later than after delay.
func (w *watch) schedulePoll(delay time.Duration) {
	if pollAt := w.env.Now() + delay; w.pollAt == 0 || pollAt < w.pollAt {
		w.cancelPoll.Stop()
		w.pollAt, w.cancelPoll = pollAt, w.env.After(delay, w.poll)
	}
}

// deliver passes result on if it is new, and schedules a read for the time of expiry.
func (w *watch) deliver(result GetResult) {
	var version record.Version
	if result.Record != nil {
		version = result.Record.Version()
	}
	order := version.Compare(w.version)
	isNew := !w.hasDelivered || order > 0 || order == 0 && result.Expired && !w.delivered.Expired
	if isNew {
		w.delivered, w.version, w.hasDelivered = result, version, true
	}
	if r := w.delivered.Record; r != nil && r.ExpiresAt != 0 && !w.delivered.Expired {
		// Past the expiry, the delay grows with the apparent error of the local clock.
		w.schedulePoll(min(max(w.computeRemainingLifetime(r).Abs(), minPollDelay), 2*pollInterval))
	}
	if isNew {
		w.onChange(result)
	}
}

// computeRemainingLifetime returns the time until r expires by the local clock.
func (w *watch) computeRemainingLifetime(r *record.Record) time.Duration {
	return time.Unix(int64(min(r.ExpiresAt, 1<<40)), 0).Sub(w.env.WallTime())
}

// subscribe moves s to a random member, so that one that withholds is replaced within a lease.
func (w *watch) subscribe(s *subscription) {
	s.cancelCall.Stop()
	s.cancelTimer.Stop()
	s.failureCount++
	s.cancelTimer = w.env.After(ratelimit.ComputeBackoff(subscribeTimeout, renewalInterval, s.failureCount-1), func() { w.subscribe(s) })
	group := w.router.findRoute(w.key)
	if group == nil {
		return
	}
	s.slot = w.chooseNotifier(group)
	options := rpc.CallOptions{Timeout: message.SubscriptionLease, Stream: true, ReplySize: recordReplySize}
	member, isFirstReply := group.config.Contact(s.slot), true
	w.serial = max(w.serial+1, uint64(max(w.env.WallTime().UnixMilli(), 0)))
	s.cancelCall = w.transport.Call(member, &message.Subscribe{Key: w.key, Known: w.version, Serial: w.serial}, options, func(reply message.Message, _ error) {
		voteReply, pushed := message.UnpackVoteReply(reply)
		if voteReply == nil {
			return
		}
		if isFirstReply && (voteReply.Status != message.VoteVersion || w.router.table.findRef(voteReply.Ref) == nil) {
			w.router.fetch(member, w.key, nil, func(*route, error) {})
		}
		if isFirstReply && voteReply.Status == message.VoteVersion {
			s.cancelTimer.Stop()
			s.failureCount, s.cancelTimer = 0, w.env.After(env.AddJitter(w.env, renewalInterval), func() { w.subscribe(s) })
		}
		isFirstReply = false
		w.handleNotification(pushed)
	})
}

// chooseNotifier prefers members that have an address and no other subscription of w.
func (w *watch) chooseNotifier(group *route) int {
	var used ring.Slots
	for _, other := range w.subscriptions {
		if other.cancelCall != nil {
			used = used.With(other.slot)
		}
	}
	return w.router.rankMembers(group, group.config.AllSlots(), func(slot int) time.Duration {
		penalty := time.Duration(w.env.Random().Int64N(int64(time.Second)))
		if !group.reachable.Has(slot) {
			penalty += 2 * time.Second
		}
		if used.Has(slot) {
			penalty += 4 * time.Second
		}
		return penalty
	})[0]
}

// handleNotification delivers pushed, which may be nil, if it is authentic and newer. The era needs
// a quorum, and so does an expiry time that may have passed.
func (w *watch) handleNotification(pushed *record.Record) {
	if pushed == nil || pushed.Version().Compare(w.version) <= 0 || w.verifyRecord(w.key, pushed) != nil {
		return
	}
	group := w.router.findRoute(w.key)
	needsQuorum := pushed.Pruned || pushed.ExpiresAt != 0 && !w.bound.precedes(w.env, pushed.ExpiresAt) ||
		group == nil || pushed.Kind != record.KindBlob && pushed.Era() != group.config.Era ||
		pushed.Version().Compare(w.cache.getMinVersion(w.key)) < 0
	if needsQuorum {
		w.schedulePoll(minPollDelay)
		return
	}
	w.cache.remember(pushed)
	w.deliver(GetResult{Record: pushed})
}
