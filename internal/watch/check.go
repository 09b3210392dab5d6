package watch

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

// A subscription can end without notice, so silence proves nothing. The age of a state is the time since the
// request of its latest verification: a quorum read, a subscription or a check. As it grows, the watch sends
// checks, then reads a quorum, and finally reports an error.
const (
	// The first check is due between minCheckAge and maxCheckAge. From sharedCheckAge, the key joins that of another.
	sharedCheckAge, minCheckAge, maxCheckAge = 25 * time.Second, 32 * time.Second, 38 * time.Second
	readAge, maxAge                          = 46 * time.Second, 57 * time.Second
	// checkRetryDelay separates the checks of one key, each at another of its members.
	checkRetryDelay = 4 * time.Second
	reviewInterval  = time.Second
)

var errUnverified = fmt.Errorf("%w: no member has verified the state for %s", routing.ErrUnavailable, maxAge)

// markVerified records that the reply to a request of requestedAt has shown no state after the current one.
func (w *watch) markVerified(requestedAt time.Duration) {
	if requestedAt >= w.verifiedAt {
		w.verifiedAt = requestedAt
		w.checkAt = requestedAt + minCheckAge + time.Duration(w.set.env.Random().Int64N(int64(maxCheckAge-minCheckAge)))
	}
}

// reviewAges takes the step that the age of each state requires.
func (s *Set) reviewAges() {
	now := s.env.Now()
	for _, w := range slices.Clone(s.watches) {
		switch age := now - w.verifiedAt; {
		case len(w.listeners) == 0:
			// A callback has removed the watch.
		case age >= maxAge:
			if w.isFresh {
				w.schedulePoll(0)
			}
			w.reportError(errUnverified)
		case !w.isFresh || w.cancelRead != nil:
		case age >= readAge:
			w.schedulePoll(0)
		case now >= w.checkAt:
			s.sendCheck(w)
		}
	}
}

// sendCheck asks the next member of due about its key, and about other keys that would soon ask the same member.
func (s *Set) sendCheck(due *watch) {
	now, member := s.env.Now(), due.subscriptions[due.checkIndex].member
	watches := []*watch{due}
	for _, w := range s.watches {
		isShared := w != due && w.isFresh && now-w.verifiedAt >= sharedCheckAge && w.checkedAt <= w.verifiedAt
		if isShared && w.subscriptions[w.checkIndex].member.ID == member.ID && len(watches) < message.MaxCheckedKeys {
			watches = append(watches, w)
		}
	}
	var request message.WatchCheck
	var checked []*subscription
	for _, w := range watches {
		request.States = append(request.States, message.WatchedState{Key: w.key, Version: w.version, IsExpired: w.current.Expired})
		checked = append(checked, &w.subscriptions[w.checkIndex])
		w.checkedAt, w.checkAt, w.checkIndex = now, now+checkRetryDelay, (w.checkIndex+1)%subscriptionCount
	}
	applyReply := func(reply message.WatchCheckReply) {
		for index, w := range watches {
			isCurrent, isSubscribed := reply.CurrentMask&(1<<index) != 0, reply.SubscribedMask&(1<<index) != 0
			if isCurrent {
				w.markVerified(now)
			}
			if !isCurrent || !isSubscribed && checked[index].isAccepted {
				w.replaceSubscription(checked[index], member)
			}
		}
	}
	rpc.Call(s.transport, member, &request, rpc.CallOptions{Timeout: 2 * callTimeout}, func(reply *message.WatchCheckReply, err error) {
		if err == nil {
			s.repliedAt = s.env.Now()
			applyReply(*reply)
			return
		}
		// An offline client would fill its uplink with subscriptions, so a single one tests the connection.
		if env.TryStartInterval(s.env, &s.testedAt, callTimeout) {
			due.replaceSubscription(checked[0], member)
		}
		s.env.After(callTimeout, func() {
			if s.repliedAt > now {
				applyReply(message.WatchCheckReply{})
			}
		})
	})
}

// replaceSubscription moves s away from member, unless the watch has ended, or s is already moving. The
// new member's reply shows any missed version.
func (w *watch) replaceSubscription(s *subscription, member ring.Contact) {
	if len(w.listeners) > 0 && w.isFresh && s.member.ID == member.ID && s.failureCount == 0 {
		s.cancelStep.Stop()
		w.subscribe(s, subscriptionCount)
	}
}
