package watch

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// subscriptionCount is the number of members that notify one watch. A version needs no quorum
	// read if agreementCount of them report it as stored.
	subscriptionCount, agreementCount = 3, 2
	// agreementTimeout is how long a notification waits for another one and for its record.
	agreementTimeout = 600 * time.Millisecond
	callTimeout      = time.Second
	// leaseMargin lets a lease overlap with the next one.
	leaseMargin = 5 * time.Second
	// After that many consecutive failures of one subscription, the watch refreshes its route, or reads its key.
	routeFailureCount, readFailureCount = 2, 4
	// expiryMargin exceeds the error of the estimated network time.
	expiryMargin = 2 * time.Second
	// recordReplySize is the expected size of a reply with a record, in bytes.
	recordReplySize = 1400
)

// subscription is the lease at one member.
type subscription struct {
	member ring.Contact
	// renewAt is about when the lease ends.
	renewAt time.Duration
	// notification is the newest one of member.
	notification message.Notification
	failureCount int
	// isAccepted is set once member has granted the lease.
	isAccepted bool
	// cancelStep cancels the request or the wait for the next one, and cancelReview the wait for an agreement.
	cancelStep, cancelReview, cancelFetch env.Cancel
}

// renewSubscriptions staggers the leases, so that the watch asks a new member three times in each.
func (w *watch) renewSubscriptions(delay time.Duration) {
	for index := range w.subscriptions {
		s := &w.subscriptions[index]
		s.cancelStep.Stop()
		s.failureCount, s.cancelStep = 0, w.set.env.After(delay, func() { w.subscribe(s, index+1) })
	}
}

func (w *watch) endSubscriptions() {
	for _, s := range w.subscriptions {
		s.cancelStep.Stop()
		s.cancelReview.Stop()
		s.cancelFetch.Stop()
		w.endLease(s)
	}
}

// endLease frees the quota of s at its member.
func (w *watch) endLease(s subscription) {
	if w.set.env.Now() < s.renewAt {
		w.set.transport.Send(s.member, &message.Subscribe{Key: w.key, Serial: w.set.allocateSerial()})
	}
}

// subscribe moves s to a random member, so that one that withholds is replaced. The lease lasts
// shareCount of subscriptionCount parts of the usual time.
func (w *watch) subscribe(s *subscription, shareCount int) {
	set := w.set
	route := set.router.FindRoute(w.key)
	if route == nil {
		w.retrySubscription(s)
		return
	}
	if set.relays == nil {
		set.relays = startRelays(set, route)
	}
	var excluded []identity.ID
	for index := range w.subscriptions {
		if other := &w.subscriptions[index]; other != s || s.failureCount > 0 {
			excluded = append(excluded, other.member.ID)
		}
	}
	w.endLease(*s)
	s.member, s.notification = chooseMember(set.env, route, listNotifiers(route, w.key, notifierCount), excluded), message.Notification{}
	duration := set.scaleInterval(minLease, leasePerKey) * time.Duration(shareCount) / subscriptionCount
	requestedAt := set.env.Now()
	s.renewAt, s.isAccepted = requestedAt+duration, false
	request := &message.Subscribe{
		Key: w.key, Known: w.version, Serial: set.allocateSerial(), LeaseSeconds: uint16((duration + leaseMargin) / time.Second), Relays: set.relays.list(),
	}
	s.cancelStep = rpc.Call(set.transport, s.member, request, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.SubscribeReply, err error) {
		if err == nil {
			set.repliedAt = set.env.Now()
		}
		if err != nil || !reply.IsMember {
			s.renewAt = 0
			w.retrySubscription(s)
			return
		}
		s.isAccepted = reply.IsAccepted
		s.failureCount, s.cancelStep = 0, set.env.After(duration, func() { w.subscribe(s, subscriptionCount) })
		switch {
		case w.isNewer(reply.Record):
			w.announce(reply.Record.Version())
		case reply.Record != nil && record.IsListingKey(w.key):
			w.schedulePoll(0)
		case reply.Record == nil && (w.current.Expired || !reply.IsExpired):
			w.markVerified(requestedAt)
		}
	})
}

func (w *watch) retrySubscription(s *subscription) {
	if !w.isFresh {
		// The next successful read renews all subscriptions.
		return
	}
	switch s.failureCount++; s.failureCount {
	case routeFailureCount:
		w.set.router.Resolve(w.key, true, func(*ring.Proof, error) {})
	case readFailureCount:
		w.schedulePoll(0)
	}
	delay := ratelimit.ComputeBackoff(minPollDelay, w.set.scaleInterval(minLease, leasePerKey), s.failureCount-1)
	s.cancelStep = w.set.env.After(overload.ExtendTimeout(w.set.transport, delay, overload.Fallback), func() { w.subscribe(s, subscriptionCount) })
}

// isNewer reports whether r, which may be nil, is an authentic version above the current one.
func (w *watch) isNewer(r *record.Record) bool {
	return r != nil && r.Version().Compare(w.version) > 0 && r.VerifyForKey(w.set.networkID, w.key) == nil
}

// announce reads the key until a quorum confirms version, which is authentic.
func (w *watch) announce(version record.Version) {
	if version != w.announced {
		w.announced, w.retryCount, w.unconfirmedCount = version, 0, 0
		w.schedulePoll(0)
	}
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
	if s.cancelReview == nil {
		w.startReview(s)
	}
}

// startReview reads the key unless the notification of s is delivered in time. A member that invents
// versions loses the subscription with that read, so it causes only one.
func (w *watch) startReview(s *subscription) {
	version := s.notification.Version
	s.cancelReview = w.set.env.After(overload.ExtendTimeout(w.set.transport, agreementTimeout, overload.Reply), func() {
		if record.IsListingKey(w.key) {
			// Listing versions have no order, so only the latest notification can be compared.
			version = s.notification.Version
		}
		switch s.cancelReview = nil; {
		case record.IsChange(w.key, version, w.version):
			w.schedulePoll(0)
			s.cancelStep.Stop()
			w.subscribe(s, subscriptionCount)
		case s.notification.Version.Compare(w.version) > 0:
			w.startReview(s)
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
	isEligible := route != nil && r.IsValidInEra(route.Config.Era) && stored.Version.Compare(w.set.reader.GetMinVersion(w.key)) >= 0
	if agreeingCount >= agreementCount && w.isFresh && isEligible && w.isLive(r) {
		w.accept(Result{Record: r}, false)
	}
}

func (w *watch) isLive(r *record.Record) bool {
	if r.ExpiresAt == 0 {
		return true
	}
	now, isRecent := w.set.getNetworkTime(w.key)
	return isRecent && !r.Pruned && int64(r.ExpiresAt) > now.Add(expiryMargin).Unix()
}
