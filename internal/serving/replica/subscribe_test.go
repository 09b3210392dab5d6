package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/virtual"
)

// subscribe sends request for key, and reports whether that has changed the number of subscriptions.
func (f *fixture) subscribe(key keyspace.Key, request message.Subscribe) (isChanged bool) {
	previousCount := f.voter.subscriptions.count
	request.States = []message.WatchedState{{Key: key}}
	f.send(&request)
	return f.voter.subscriptions.count != previousCount
}

func TestSubscriptionsAreLimitedAndEnd(t *testing.T) {
	f := newFixture(t)
	deriveKey := func(index int) keyspace.Key { return record.DeriveKey(identity.ID{}, fmt.Sprint(index)) }
	request := message.Subscribe{LeaseSeconds: 60}
	for index := range message.MaxClientSubscriptions {
		require.True(t, f.subscribe(deriveKey(index), request))
	}
	require.False(t, f.subscribe(deriveKey(-1), request))
	f.subscribe(deriveKey(0), message.Subscribe{Serial: 1})
	require.True(t, f.subscribe(deriveKey(-1), request), "a closed watch frees its quota")

	f.RunFor(time.Minute)
	require.Empty(t, f.voter.subscriptions.byKey)
	require.Empty(t, f.voter.subscriptions.countByClient)
}

func TestReplayedSubscribeTakesNoQuotaAndEndsNoLease(t *testing.T) {
	f := newFixture(t)
	request := message.Subscribe{Serial: 2, LeaseSeconds: 60}
	require.True(t, f.subscribe(keyspace.Key{}, request))
	for range 2 * maxKeySubscriptions {
		require.False(t, f.subscribe(keyspace.Key{}, request))
		require.False(t, f.subscribe(keyspace.Key{}, message.Subscribe{Serial: 1}))
	}
	require.Equal(t, 1, f.voter.subscriptions.count)
}

func TestSilentSubscriberGetsFewNotifications(t *testing.T) {
	f := newFixture(t)
	f.source = virtual.MakeAddress(100)
	f.subscribe(f.buildWrite(1).Records[0].Key(), message.Subscribe{LeaseSeconds: message.MaxLeaseSeconds, Relays: f.membership.Config.Members[1:4]})
	for sequence := range uint64(100) {
		f.getVote(f.buildWrite(sequence + 1))
		f.RunFor(time.Second)
	}
	sentCount := f.voter.transport.(*transport.Endpoint).Stats().TotalSent().Datagrams
	require.True(t, sentCount >= message.MaxNotificationRelays && sentCount <= 2*message.MaxNotificationRelays, "%d datagrams", sentCount)
}

func TestIdentitiesOfOneAddressLeaveSubscriptionsForOthers(t *testing.T) {
	const tableKeyCount = maxSubscriptions / maxKeySubscriptions
	// The other address asks for the full key, or for a new one in the full table.
	for keyCount, keyIndex := range map[int]int{1: 0, tableKeyCount: tableKeyCount} {
		f, name := newFixture(t), fmt.Sprint(keyCount, " keys")
		subscribe := func(client, keyIndex, sourceIndex int) (isSubscribed bool) {
			from, key := identity.ID{byte(client), byte(client >> 8)}, record.DeriveKey(identity.ID{}, fmt.Sprint(keyIndex))
			request := &message.Subscribe{LeaseSeconds: 60, States: []message.WatchedState{{Key: key}}}
			f.mux.Dispatch(&rpc.Request{From: from, Address: virtual.MakeAddress(sourceIndex), Message: request, Reply: func(message.Message) {}})
			return f.voter.subscriptions.find(key, from) != nil
		}
		for index := range keyCount * maxKeySubscriptions {
			require.True(t, subscribe(index%maxKeySubscriptions, index/maxKeySubscriptions, 100), "%s: one address may use all free slots", name)
		}
		require.True(t, subscribe(1000, keyIndex, 101), name)
		require.False(t, subscribe(1001, keyIndex, 100), name)
		require.Equal(t, keyCount*maxKeySubscriptions, f.voter.subscriptions.count)
		f.RunFor(time.Minute)
		require.Empty(t, f.voter.subscriptions.shares.bySource)
	}
}
