package replica

import (
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/rpc"
)

const (
	maxSubscriptions = 4096
	// maxKeySubscriptions limits the upload that one write causes.
	maxKeySubscriptions = 128
	// maxClientSubscriptions limits the share of one client.
	maxClientSubscriptions = 512
)

// subscription is the lease of one client on one key.
type subscription struct {
	request      *rpc.Request
	serial       uint64
	cancelExpiry env.Cancel
}

// subscriptionTable holds the current subscriptions, at most one for each client and key.
type subscriptionTable struct {
	env           env.Env
	count         int
	countByClient map[identity.ID]int
	byKey         map[keyspace.Key][]*subscription
}

// add starts a lease for request, in place of an earlier one of its sender. A replay changes nothing.
// It reports false if request gets no notifications.
func (t *subscriptionTable) add(request *rpc.Request, subscribe *message.Subscribe) bool {
	key := subscribe.Key
	if index := slices.IndexFunc(t.byKey[key], func(s *subscription) bool { return s.request.From == request.From }); index >= 0 {
		current := t.byKey[key][index]
		if subscribe.Serial <= current.serial {
			return subscribe.Serial == current.serial
		}
		t.remove(key, current)
	}
	if t.count >= maxSubscriptions || len(t.byKey[key]) >= maxKeySubscriptions || t.countByClient[request.From] >= maxClientSubscriptions {
		return false
	}
	if t.byKey == nil {
		t.byKey, t.countByClient = map[keyspace.Key][]*subscription{}, map[identity.ID]int{}
	}
	added := &subscription{request: request, serial: subscribe.Serial}
	added.cancelExpiry = t.env.After(message.SubscriptionLease, func() { t.remove(key, added) })
	t.count++
	t.countByClient[request.From]++
	t.byKey[key] = append(t.byKey[key], added)
	return true
}

func (t *subscriptionTable) remove(key keyspace.Key, removed *subscription) {
	removed.cancelExpiry.Stop()
	t.count--
	client := removed.request.From
	if t.countByClient[client]--; t.countByClient[client] == 0 {
		delete(t.countByClient, client)
	}
	if t.byKey[key] = slices.DeleteFunc(t.byKey[key], func(other *subscription) bool { return other == removed }); len(t.byKey[key]) == 0 {
		delete(t.byKey, key)
	}
}

func (v *Replica) handleSubscribe(request *rpc.Request, subscribe *message.Subscribe) {
	if !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: acknowledgementSize, Level: overload.MaxLevel}) {
		return
	}
	vote, stored := v.voteOnRead(&message.Read{Key: subscribe.Key, NeedsValue: true, Known: subscribe.Known})
	if vote.Status != message.VoteAbstain && !v.subscriptions.add(request, subscribe) {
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
	for _, subscriber := range subscribers {
		subscriber.request.Reply(message.PackVoteReply(message.VoteReply{Vote: vote}, stored))
	}
}
