package replica

import (
	"cmp"
	"container/list"
	"net/netip"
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
	maxSubscriptions = 4 * message.MaxClientSubscriptions
	// maxKeySubscriptions limits the upload that one write causes.
	maxKeySubscriptions = 256
	// writeStoredTimeout is how long a notification waits for the writer's message.WriteStored.
	writeStoredTimeout = time.Second
	// notificationTimeout allows one transmission through each relay.
	notificationTimeout = 3 * time.Second
	// notificationRetryDelay outlasts every outage that a watcher overlooks. After a longer one, it renews all its subscriptions.
	notificationRetryDelay = 30 * time.Second
)

// subscription is the lease of one client on one key.
type subscription struct {
	key          keyspace.Key
	request      *rpc.Request
	subscribe    *message.Subscribe
	cancelExpiry env.Cancel
	// source is that of the request or of its relay, and element the entry in its list.
	source  netip.Prefix
	element *list.Element
	// notified is the latest notification, and isNotifying says that it is not acknowledged yet.
	notified    *message.Notification
	isNotifying bool
	// cancelRetry is set from a failed notification to the next acknowledgement.
	cancelRetry env.Cancel
}

// watchedKey is a key with at least one subscription.
type watchedKey struct {
	subscriptions []*subscription
	// stored is the version of the latest message.WriteStored, which may precede its write.
	stored record.Version
	// current is what each subscriber must learn, or nil. cancelTimeout is set while a newer version waits.
	current       *message.Notification
	cancelTimeout env.Cancel
}

// subscriptionTable holds the current subscriptions, at most one for each client and key.
type subscriptionTable struct {
	env           env.Env
	count         int
	countByClient map[identity.ID]int
	byKey         map[keyspace.Key]*watchedKey
	shares        subscriptionShares
}

func (t *subscriptionTable) list(key keyspace.Key) []*subscription {
	if watched := t.byKey[key]; watched != nil {
		return watched.subscriptions
	}
	return nil
}

// find returns the subscription of client on key, or nil.
func (t *subscriptionTable) find(key keyspace.Key, client identity.ID) *subscription {
	if index := slices.IndexFunc(t.list(key), func(s *subscription) bool { return s.request.From == client }); index >= 0 {
		return t.list(key)[index]
	}
	return nil
}

// add starts a lease of key for request, in place of an earlier one of its sender, if the table has capacity. A replay changes nothing.
func (t *subscriptionTable) add(key keyspace.Key, request *rpc.Request, subscribe *message.Subscribe, source netip.Prefix) {
	added, current := &subscription{key: key, request: request, subscribe: subscribe, source: source}, t.find(key, request.From)
	if current != nil {
		if subscribe.Serial <= current.subscribe.Serial {
			return
		}
		defer t.remove(current)
	}
	if subscribe.LeaseSeconds == 0 || current == nil && (t.countByClient[request.From] >= message.MaxClientSubscriptions || !t.makeRoom(added)) {
		return
	}
	if t.byKey == nil {
		t.byKey, t.countByClient = map[keyspace.Key]*watchedKey{}, map[identity.ID]int{}
	}
	if t.byKey[key] == nil {
		t.byKey[key] = new(watchedKey)
	}
	added.cancelExpiry = t.env.After(subscribe.GetLease(), func() { t.remove(added) })
	t.count++
	t.shares.add(added)
	t.countByClient[request.From]++
	t.byKey[key].subscriptions = append(t.list(key), added)
}

// remove is idempotent.
func (t *subscriptionTable) remove(removed *subscription) {
	key, client := removed.key, removed.request.From
	index := slices.Index(t.list(key), removed)
	if index < 0 {
		return
	}
	removed.cancelExpiry()
	removed.cancelRetry.Stop()
	t.count--
	t.shares.remove(removed)
	t.countByClient[client]--
	if t.countByClient[client] == 0 {
		delete(t.countByClient, client)
	}
	watched := t.byKey[key]
	watched.subscriptions = slices.Delete(watched.subscriptions, index, index+1)
	if len(watched.subscriptions) == 0 {
		watched.cancelTimeout.Stop()
		delete(t.byKey, key)
	}
}

func (v *Replica) handleSubscribe(request *rpc.Request, subscribe *message.Subscribe) {
	if !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: acknowledgementSize, Level: overload.MaxLevel}) {
		return
	}
	reply, source := new(message.SubscribeReply), ratelimit.GetSource(cmp.Or(request.Address, v.transport.GetLink(request.From).Source))
	for index, state := range subscribe.States {
		vote, _ := v.VoteOnRead(&message.Read{Key: state.Key})
		isServed := v.isInformed(state.Key, vote)
		if isServed || subscribe.LeaseSeconds == 0 {
			v.subscriptions.add(state.Key, request, subscribe, source)
		}
		if !isServed {
			continue
		}
		reply.ServedMask |= 1 << index
		if !record.IsChange(state.Key, vote.Version, state.Version) && (state.IsExpired || !vote.Expired) {
			reply.CurrentMask |= 1 << index
		}
	}
	request.Reply(reply)
}

// isInformed reports whether a watcher may take the local vote on key for the current state.
func (v *Replica) isInformed(key keyspace.Key, vote message.Vote) bool {
	membership, _ := v.authority.SelectMembership(key, vote.Ref)
	return vote.Status != message.VoteAbstain && !vote.IsPartial && !membership.IsIsolated
}

// handleWriteStored takes the announcement of a control record for that of a change in its inbox.
func (v *Replica) handleWriteStored(_ *rpc.Request, stored *message.WriteStored) {
	listingKey := record.DeriveListingKey(stored.Key)
	if watched := v.subscriptions.byKey[listingKey]; watched != nil {
		watched.stored = v.findEntry(listingKey).Version
		v.notifySubscribers(listingKey, watched)
	}
	watched := v.subscriptions.byKey[stored.Key]
	if entry, _ := v.store.Lookup(stored.Key); watched != nil && stored.Version.Compare(entry.Version) >= 0 {
		watched.stored = stored.Version
		if stored.Version == entry.Version {
			v.notifySubscribers(stored.Key, watched)
		}
	}
}

// scheduleNotifications runs after the store has accepted r.
func (v *Replica) scheduleNotifications(r *record.Record) {
	key := r.Key()
	if r.IsInInbox() {
		key = record.DeriveListingKey(key)
	}
	switch watched := v.subscriptions.byKey[key]; {
	case watched == nil:
	case watched.stored == r.Version():
		v.notifySubscribers(key, watched)
	case watched.cancelTimeout == nil:
		timeout := overload.ExtendTimeout(v.transport, writeStoredTimeout, overload.Fallback)
		watched.cancelTimeout = v.env.After(timeout, func() { v.notifySubscribers(key, watched) })
	}
}

func (v *Replica) notifySubscribers(key keyspace.Key, watched *watchedKey) {
	entry := v.findEntry(key)
	notification := message.Notification{Key: key, Version: entry.Version, IsStored: entry.Version == watched.stored}
	if watched.current != nil && *watched.current == notification {
		return
	}
	watched.cancelTimeout.Stop()
	watched.current, watched.cancelTimeout = &notification, nil
	for _, subscriber := range watched.subscriptions {
		v.sendNotification(watched, subscriber)
	}
}

// sendNotification keeps one notification in flight, and drops a subscriber that answers neither it nor one retry. So one
// Subscribe causes only a few small datagrams to an address that does not want them. Without the retry, a short outage
// would end all subscriptions of a watcher, whose next check could reach a member that has missed the write.
func (v *Replica) sendNotification(watched *watchedKey, s *subscription) {
	if s.isNotifying || s.notified == watched.current {
		return
	}
	subscriber := ring.Contact{ID: s.request.From}
	for _, relay := range s.subscribe.Relays {
		if rpc.IsInScope(s.request.Address.Addr(), relay.Address.Addr()) {
			subscriber.Relays = append(subscriber.Relays, ring.Contact{ID: relay.ID, Address: relay.Address})
		}
	}
	s.notified, s.isNotifying = watched.current, true
	options := rpc.CallOptions{Timeout: notificationTimeout, OnBehalfOf: s.request, IsNamedByRequester: true}
	transmissionCount := 1
	options.PostponesRetry = func() bool {
		transmissionCount++
		return transmissionCount > message.MaxNotificationRelays
	}
	v.transport.Call(subscriber, s.notified, options, func(_ message.Message, err error) {
		switch {
		case v.subscriptions.find(s.key, s.request.From) != s:
			// The lease has ended, or a renewal has compared the states.
		case err == nil:
			s.isNotifying, s.cancelRetry = false, nil
			v.sendNotification(watched, s)
		case s.cancelRetry == nil:
			s.cancelRetry = v.env.After(notificationRetryDelay, func() {
				s.isNotifying, s.notified = false, nil
				v.sendNotification(watched, s)
			})
		default:
			v.subscriptions.remove(s)
		}
	})
}
