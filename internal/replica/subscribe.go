package replica

import (
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
)

const (
	maxSubscriptions = 4096
	// maxKeySubscriptions limits the upload that one write causes.
	maxKeySubscriptions = 128
	// maxClientSubscriptions limits the share of one client.
	maxClientSubscriptions = 512
)

// subscriptionTable holds the requests of current subscribers.
type subscriptionTable struct {
	env           env.Env
	count         int
	countByClient map[identity.ID]int
	byKey         map[keyspace.Key][]*rpc.Request
}

// add keeps request for one lease, and reports false if a limit is reached.
func (t *subscriptionTable) add(key keyspace.Key, request *rpc.Request) bool {
	if t.count >= maxSubscriptions || len(t.byKey[key]) >= maxKeySubscriptions || t.countByClient[request.From] >= maxClientSubscriptions {
		return false
	}
	if t.byKey == nil {
		t.byKey, t.countByClient = map[keyspace.Key][]*rpc.Request{}, map[identity.ID]int{}
	}
	t.count++
	t.countByClient[request.From]++
	t.byKey[key] = append(t.byKey[key], request)
	t.env.After(message.SubscriptionLease, func() { t.remove(key, request) })
	return true
}

func (t *subscriptionTable) remove(key keyspace.Key, request *rpc.Request) {
	t.count--
	if t.countByClient[request.From]--; t.countByClient[request.From] == 0 {
		delete(t.countByClient, request.From)
	}
	if t.byKey[key] = slices.DeleteFunc(t.byKey[key], func(other *rpc.Request) bool { return other == request }); len(t.byKey[key]) == 0 {
		delete(t.byKey, key)
	}
}

func (v *Replica) handleSubscribe(request *rpc.Request, subscribe *message.Subscribe) {
	vote, stored := v.voteOnRead(&message.Read{Key: subscribe.Key, NeedsValue: true, Known: subscribe.Known})
	if vote.Status != message.VoteAbstain && !v.subscriptions.add(subscribe.Key, request) {
		vote, stored = message.Vote{}, nil
	}
	request.Reply(message.PackVoteReply(message.VoteReply{Vote: vote}, stored))
}

// notifySubscribers sends the stored record of key to its subscribers.
func (v *Replica) notifySubscribers(key keyspace.Key) {
	subscribers := v.subscriptions.byKey[key]
	if len(subscribers) == 0 {
		return
	}
	vote, stored := v.voteOnRead(&message.Read{Key: key, NeedsValue: true})
	for _, request := range subscribers {
		request.Reply(message.PackVoteReply(message.VoteReply{Vote: vote}, stored))
	}
}
