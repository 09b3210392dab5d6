package lookup

import (
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// maxEarlyReplies limits the replies that wait for the route.
const maxEarlyReplies = 8

// earlyQuery is a delegated query that travels together with the request for the route. Its
// replies wait until the route is proven, and are then checked like any others.
type earlyQuery struct {
	env      env.Env
	receiver identity.ID
	cancel   env.Cancel
	replies  []earlyReply
	// onReply is nil until an exchange takes the query over, and after that has ended.
	onReply func(message.Message, error)
}

type earlyReply struct {
	message message.Message
	err     error
}

// sendEarlyQuery asks a peer that claims to be a member for a quorum of votes and for the value.
func (r *read) sendEarlyQuery(receiver ring.Contact) {
	r.offer(r.cache.getRecord(r.key))
	query := &message.Read{
		QueryHeader: message.QueryHeader{Forward: message.AllOtherSlots, VoteCount: ring.MaxGroupSize, Nonce: r.nonce, ShedLevel: r.shedLevel},
		Key:         r.key, NeedsValue: true, Known: r.complete.version,
	}
	q := &earlyQuery{env: r.env, receiver: receiver.ID}
	r.trace.emit(TraceQuery, receiver.ID, "collect a quorum of votes")
	q.cancel = r.transport.Call(receiver, query, rpc.CallOptions{Timeout: minExchangeTimeout, Once: true, Stream: true}, func(m message.Message, err error) {
		if err != nil || len(q.replies) < maxEarlyReplies {
			q.replies = append(q.replies, earlyReply{m, err})
		}
		q.deliverReplies()
	})
	r.delegation.early = q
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
