package watch

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// subscriptionCount is the number of members that notify one watch. A version needs no quorum
	// read if agreementCount of them report it as stored.
	subscriptionCount, agreementCount = 3, 2
	// agreementTimeout is how long a notification waits for another one and for its record.
	agreementTimeout = 600 * time.Millisecond
	callTimeout      = time.Second
	// mismatchRetryDelay leaves a quorum read the time to find the change that a member has reported.
	mismatchRetryDelay = 2 * time.Second
	// After that many consecutive failures of one subscription, the watch refreshes its route, or reads its key.
	routeFailureCount, readFailureCount = 2, 4
	// expiryMargin exceeds the error of the estimated network time.
	expiryMargin = 2 * time.Second
	// recordReplySize is the expected size of a reply with a record, in bytes.
	recordReplySize = 1400
)

// subscription is the lease at one member.
type subscription struct {
	watch *watch
	// member is zero before the first request. The subscription moves to another one with the first request from movesAt,
	// which is zero if it must move first.
	member  ring.Contact
	movesAt time.Duration
	// sent is the state in the latest request, which left at sentAt. The lease needs a renewal by renewAt.
	sent            message.WatchedState
	sentAt, renewAt time.Duration
	// isQueued and isInFlight describe its request in the outbox, and isUrgent its queue.
	isQueued, isInFlight, isUrgent bool
	// notification is the newest one of member.
	notification message.Notification
	failureCount int
	// cancelRetry is set from a failure to the next request. cancelCheck cancels the wait for an agreement.
	cancelRetry, cancelCheck, cancelFetch env.Cancel
}

func (s *subscription) isIdle() bool { return !s.isQueued && !s.isInFlight && s.cancelRetry == nil }

func (w *watch) renewSubscriptions() {
	w.checkAt = 0
	for index := range w.subscriptions {
		s := &w.subscriptions[index]
		s.watch, s.failureCount = w, 0
		s.renew(index == 0)
	}
}

func (w *watch) endSubscriptions() {
	for index := range w.subscriptions {
		s := &w.subscriptions[index]
		s.cancelRetry.Stop()
		s.cancelCheck.Stop()
		s.cancelFetch.Stop()
		s.endLease()
	}
}

// endLease frees the quota of s at its member.
func (s *subscription) endLease() {
	if s.renewAt > 0 {
		s.watch.set.enqueueEnd(s.member, s.watch.key)
		s.renewAt = 0
	}
}

// renew queues a request for s, unless it has one. isUrgent is for the request that verifies the state.
func (s *subscription) renew(isUrgent bool) {
	set := s.watch.set
	s.cancelRetry.Stop()
	s.cancelRetry = nil
	if s.isQueued || s.isInFlight {
		return
	}
	if set.env.Now() >= s.movesAt {
		s.move()
	}
	// A large roster has more ranges than the router has routes, and a member that answers needs none.
	if s.movesAt == 0 {
		s.handleFailure()
		return
	}
	set.enqueueRenewal(s, isUrgent)
}

// move chooses another member for s, so that one that withholds is replaced. It does nothing without a route.
func (s *subscription) move() {
	w, set := s.watch, s.watch.set
	route := set.router.FindRoute(w.key)
	if route == nil {
		return
	}
	if set.relays == nil {
		set.relays = startRelays(set, route)
	}
	var excluded []identity.ID
	for index := range w.subscriptions {
		excluded = append(excluded, w.subscriptions[index].member.ID)
	}
	salt, slotDuration := set.env.Random().Uint64(), set.scaleInterval(minSlotDuration, slotDurationPerKey)
	if s.failureCount <= 1 {
		salt = set.getSalt(slotDuration)
	}
	member := chooseMember(route, listNotifiers(route, w.key, notifierCount), excluded, salt)
	if member.ID != s.member.ID && s.failureCount > 0 {
		// Otherwise the lease is about to end.
		s.endLease()
	}
	s.member, s.movesAt, s.notification = member, set.env.Now()+slotDuration, message.Notification{}
}

// getSalt returns the same value for one tenure, so that the keys of one range meet at the same members and share their requests.
func (s *Set) getSalt(slotDuration time.Duration) uint64 {
	if env.TryStartInterval(s.env, &s.saltedAt, slotDuration) {
		s.salt = s.env.Random().Uint64()
	}
	return s.salt
}

// handleReply takes the answer of the member of s. A member that invents a change causes one read, and then loses the subscription.
func (s *subscription) handleReply(isServed, isCurrent bool) {
	w := s.watch
	switch {
	case !isServed:
		s.handleFailure()
	case isCurrent && w.precedesEra():
		// The member has no newer version, but a rollback may have lost the current one.
		w.schedulePoll(0)
	case isCurrent:
		s.failureCount = 0
		w.markChecked(s.sentAt)
	case s.sent != w.getState():
		// The change has arrived in the meantime.
		s.renew(true)
	default:
		w.schedulePoll(0)
		s.scheduleRetry(mismatchRetryDelay, func() bool { return s.sent == w.getState() })
	}
}

// precedesEra reports whether the range has begun an era since the current state was read.
func (w *watch) precedesEra() bool {
	route := w.set.router.FindRoute(w.key)
	return route != nil && route.Config.Era > w.current.Era
}

func (w *watch) getState() message.WatchedState {
	return message.WatchedState{Key: w.key, Version: w.version, IsExpired: w.current.Expired}
}

func (s *subscription) handleFailure() {
	w := s.watch
	s.renewAt = 0
	s.scheduleRetry(minPollDelay, func() bool { return true })
	switch {
	case w.set.isSilent():
	case s.failureCount == routeFailureCount && !w.set.isRouteConfirmed(w.key):
		w.set.router.Resolve(w.key, true, func(*ring.Proof, error) {})
	case s.failureCount == readFailureCount:
		w.schedulePoll(0)
	}
}

func (s *Set) isRouteConfirmed(key keyspace.Key) bool {
	route := s.router.FindRoute(key)
	return route != nil && route.HasQuorumSince(s.env.Now()-minPollInterval)
}

// scheduleRetry renews s after a backoff from minDelay, at another member if isMemberAtFault is true by then.
func (s *subscription) scheduleRetry(minDelay time.Duration, isMemberAtFault func() bool) {
	set := s.watch.set
	delay := ratelimit.ComputeBackoff(minDelay, set.scaleInterval(minSlotDuration, slotDurationPerKey), s.failureCount)
	s.failureCount++
	s.cancelRetry.Stop()
	s.cancelRetry = set.env.After(overload.ExtendTimeout(set.transport, delay, overload.Reply), func() {
		if isMemberAtFault() {
			s.movesAt = 0
		} else {
			s.failureCount = 0
		}
		s.renew(true)
	})
}

// isNewer reports whether r, which may be nil, is an authentic version above the current one.
func (w *watch) isNewer(r *record.Record) bool {
	return r != nil && r.Version().Compare(w.version) > 0 && r.VerifyForKey(w.set.networkID, w.key) == nil
}

func (w *watch) handleNotification(from identity.ID, notification message.Notification) {
	index := slices.IndexFunc(w.subscriptions[:], func(s subscription) bool { return s.member.ID == from })
	if index < 0 || !record.IsChange(w.key, notification.Version, w.version) || notification == w.subscriptions[index].notification {
		return
	}
	s := &w.subscriptions[index]
	s.notification = notification
	if notification.IsStored && record.IsListingKey(w.key) {
		w.schedulePoll(0)
	} else if notification.IsStored {
		w.fetchPushed(s)
	}
	if s.cancelCheck == nil {
		w.startChecks(s)
	}
}

// startChecks reads the key unless the notification of s is delivered in time. A member that invents
// versions loses the subscription with that read, so it causes only one.
func (w *watch) startChecks(s *subscription) {
	version := s.notification.Version
	s.cancelCheck = w.set.env.After(overload.ExtendTimeout(w.set.transport, agreementTimeout, overload.Reply), func() {
		if record.IsListingKey(w.key) {
			// Listing versions have no order, so only the latest notification can be compared.
			version = s.notification.Version
		}
		s.cancelCheck = nil
		switch {
		case record.IsChange(w.key, version, w.version):
			w.schedulePoll(0)
			s.movesAt = 0
			s.renew(false)
		case s.notification.Version.Compare(w.version) > 0:
			w.startChecks(s)
		}
	})
}

// fetchPushed obtains the record of the notification of s from its member, unless the watch holds it.
func (w *watch) fetchPushed(s *subscription) {
	version := s.notification.Version
	if w.pushed != nil && w.pushed.Version() == version {
		w.acceptPushed()
		return
	}
	read := &message.Read{Key: w.key, NeedsValue: true, Known: w.version, IsFallback: true}
	s.cancelFetch.Stop()
	s.cancelFetch = w.set.transport.Call(s.member, read, rpc.CallOptions{Timeout: callTimeout, ReplySize: recordReplySize}, func(reply message.Message, _ error) {
		if _, r := message.UnpackVoteReply(reply); w.isNewer(r) && r.Version() == version {
			w.pushed = r
			w.acceptPushed()
		}
	})
}

// acceptPushed delivers pushed once enough members report it as stored. Another era needs a quorum, and
// so does an expiry time that may have passed.
func (w *watch) acceptPushed() {
	r, agreeingCount := w.pushed, 0
	stored := message.Notification{Key: w.key, Version: r.Version(), IsStored: true}
	for _, s := range w.subscriptions {
		if s.notification == stored {
			agreeingCount++
		}
	}
	route := w.set.router.FindRoute(w.key)
	isEligible := route != nil && r.IsValidIn(record.NewEras(route.Config.Era, 0)) && stored.Version.Compare(w.set.reader.GetMinVersion(w.key)) >= 0
	if agreeingCount >= agreementCount && w.isFresh && isEligible && w.isLive(r) {
		w.accept(Result{Record: r, Era: route.Config.Era}, false)
	}
}

func (w *watch) isLive(r *record.Record) bool {
	if r.ExpiresAt == 0 {
		return true
	}
	now, isRecent := w.set.getNetworkTime(w.key)
	return isRecent && !r.Pruned && int64(r.ExpiresAt) > now.Add(expiryMargin).Unix()
}
