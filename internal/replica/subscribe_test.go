package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

func (f *fixture) subscribe(request message.Subscribe) (isAccepted bool) {
	return (*f.send(&request))[0].(*message.SubscribeReply).IsAccepted
}

func TestSubscriptionsAreLimitedAndEnd(t *testing.T) {
	f := newFixture(t)
	buildRequest := func(index int) message.Subscribe {
		return message.Subscribe{Key: record.DeriveKey(identity.ID{}, fmt.Sprint(index)), LeaseSeconds: 60}
	}
	for index := range message.MaxClientSubscriptions {
		require.True(t, f.subscribe(buildRequest(index)))
	}
	require.False(t, f.subscribe(buildRequest(-1)))
	f.subscribe(message.Subscribe{Key: buildRequest(0).Key, Serial: 1})
	require.True(t, f.subscribe(buildRequest(-1)), "a closed watch frees its quota")

	f.RunFor(time.Minute)
	require.Empty(t, f.voter.subscriptions.byKey)
	require.Empty(t, f.voter.subscriptions.countByClient)
}

func TestReplayedSubscribeTakesNoQuotaAndEndsNoLease(t *testing.T) {
	f := newFixture(t)
	for range 2 * maxKeySubscriptions {
		require.True(t, f.subscribe(message.Subscribe{Serial: 2, LeaseSeconds: 60}))
		require.False(t, f.subscribe(message.Subscribe{Serial: 1}))
	}
	require.Equal(t, 1, f.voter.subscriptions.count)
}

func TestSilentSubscriberGetsFewNotifications(t *testing.T) {
	f := newFixture(t)
	f.source = virtual.MakeAddress(100)
	f.subscribe(message.Subscribe{Key: f.buildWrite(1).Records[0].Key(), LeaseSeconds: 600, Relays: f.membership.Config.Members[1:4]})
	for sequence := range uint64(100) {
		f.getVote(f.buildWrite(sequence + 1))
		f.RunFor(time.Second)
	}
	sentCount := f.voter.transport.(*transport.Endpoint).Stats().TotalSent().Datagrams
	require.True(t, sentCount >= message.MaxNotificationRelays && sentCount <= 2*message.MaxNotificationRelays, "%d datagrams", sentCount)
}
