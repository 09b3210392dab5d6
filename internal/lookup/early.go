package lookup

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxEarlyReplies limits the replies that wait for the route.
	maxEarlyReplies = 8
	// hintMemory is how long after a hint a member's referrals say that it has a hot key.
	hintMemory = 2 * time.Second
	// Such a member sends no whole route while its upload queue exceeds maxHotRouteDelay.
	maxHotRouteDelay = 200 * time.Millisecond
	// aggregatorRouteDelay is how long a walk waits for an aggregator to supply the route.
	aggregatorRouteDelay = 600 * time.Millisecond
)

// isShedding reports whether the local member has recently shed a read of a hot key.
func (r *Router) isShedding() bool { return env.IsRecent(r.hintedAt, r.env.Now(), hintMemory) }

// sourceFunc queries source, and tells onFirstReply whether the reply names aggregators.
type sourceFunc func(source ring.Contact, onFirstReply func(isRedirected bool))

// earlyQuery is a delegated query that travels together with the request for the route. Its
// replies wait until the route is proven, and are then checked like any others.
type earlyQuery struct {
	env        env.Env
	receiver   identity.ID
	cancel     env.Cancel
	replies    []earlyReply
	hasReplied bool
	// onReply is nil until an exchange takes the query over, and after that has ended.
	onReply func(message.Message, error)
}

type earlyReply struct {
	message message.Message
	err     error
}

// sendEarlyQuery asks a peer that claims to be a member for a quorum of votes and for the value.
func (r *read) sendEarlyQuery(receiver ring.Contact, onFirstReply func(isRedirected bool)) {
	r.held.Add(r.cache.getRecord(r.key))
	query := &message.Read{
		QueryHeader: message.QueryHeader{Forward: message.AllOtherSlots, VoteCount: ring.MaxGroupSize, Nonce: r.nonce, ShedLevel: r.shedLevel},
		Key:         r.key, NeedsValue: true, Known: r.held.Complete.Version,
	}
	q := &earlyQuery{env: r.env, receiver: receiver.ID}
	r.trace.emit(TraceQuery, receiver.ID, "collect a quorum of votes")
	q.cancel = r.transport.Call(receiver, query, rpc.CallOptions{Timeout: minExchangeTimeout, Once: true, Stream: true}, func(m message.Message, err error) {
		if !q.hasReplied && err == nil {
			q.hasReplied = true
			hint, isHot := m.(*message.KeyHot)
			onFirstReply(isHot && r.followHint(receiver.Address.Addr(), hint, message.MaxSuggestions))
		}
		if err != nil || len(q.replies) < maxEarlyReplies {
			q.replies = append(q.replies, earlyReply{m, err})
		}
		q.deliverReplies()
	})
	r.delegation.early = q
}

// queryBeforeFetch delays the request for the route until source has answered the query. A group
// cannot send its route to a crowd, so a reader of the hot key takes it from an aggregator. One
// source alone may be faulty, and causes only the usual timeout.
func (w *walk) queryBeforeFetch(source ring.Contact) {
	onSource, requestNumber := w.onSource, w.sentCount
	w.onSource = nil
	onSource(source, func(isRedirected bool) {
		if w.isDone || w.hasFallenBack || w.sentCount != requestNumber {
			return
		}
		w.sources = slices.Insert(w.sources, 0, source)
		switch {
		case !isRedirected:
			w.takeNextStep()
		case w.hotSourceCount > 1:
			w.awaitReplies(aggregatorRouteDelay)
		default:
			w.awaitReplies(walkTimeout)
		}
	})
}

// attach passes all replies to onReply, starting after the current callback.
func (q *earlyQuery) attach(onReply func(message.Message, error)) env.Cancel {
	q.onReply = onReply
	q.env.After(0, q.deliverReplies)
	return func() {
		q.onReply = nil
		q.cancel()
	}
}

func (q *earlyQuery) deliverReplies() {
	for q.onReply != nil && len(q.replies) > 0 {
		reply := q.replies[0]
		q.replies = q.replies[1:]
		q.onReply(reply.message, reply.err)
	}
}
