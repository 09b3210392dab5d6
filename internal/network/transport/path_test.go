package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// newRelayedSetup returns a client and a server behind NAT, and the server's relay and contact.
func newRelayedSetup(t *testing.T, replySize int) (n *testNetwork, client, relay, server *testPeer, contact ring.Contact) {
	n = newTestNetwork(t, 1)
	client, relay, server = n.addPeer(0), n.addPeer(0), n.addPeer(replySize)
	n.filterUnsolicited(client, server)
	server.Send(relay.getContact(), &message.Heartbeat{})
	n.RunFor(time.Second)
	return n, client, relay, server, ring.Contact{ID: server.Self(), Relays: []ring.Contact{relay.getContact()}}
}

func TestRelayedCallTakesTwoRoundTrips(t *testing.T) {
	for _, size := range []int{10, 900, 3000} {
		n, client, relay, server, contact := newRelayedSetup(t, size)
		n.runCall(server, relay.getContact(), &message.Ping{}, rpc.CallOptions{})
		result := n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{ReplySize: size + 3})

		assert.Equal(t, callResult{newPayload(size), nil, 2 * testRTT}, result)
		assert.Equal(t, client.Self(), server.requests[0].From)
		assert.Zero(t, server.requests[0].Address)
		assert.Empty(t, relay.requests)
	}
}

func TestContactWithOnlyAnIDUsesTheKnownPath(t *testing.T) {
	n, client, relay, server, contact := newRelayedSetup(t, 1)
	n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{})
	assert.NoError(t, n.runCall(server, ring.Contact{ID: client.Self()}, &message.Ping{}, rpc.CallOptions{}).err)
	assert.Equal(t, testRTT, n.runCall(relay, ring.Contact{ID: server.Self()}, &message.Ping{}, rpc.CallOptions{}).elapsed)
}

func TestCallRotatesRelaysAndRemembersTheWorkingOne(t *testing.T) {
	n, client, _, server, contact := newRelayedSetup(t, 1)
	for range 3 {
		contact.Relays = append(contact.Relays, n.addPeer(0).getContact())
	}
	first := n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{})
	require.NoError(t, first.err)
	assert.Greater(t, first.elapsed, 2*testRTT)
	assert.Equal(t, 2*testRTT, n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{}).elapsed)

	server.requests = nil
	unknownPeer := n.addPeer(0)
	for range contact.Relays {
		unknownPeer.Send(contact, &message.Ack{})
	}
	n.RunFor(time.Second)
	assert.Len(t, server.requests, 1)
}

func TestHeartbeatMovesTheVerifiedAddress(t *testing.T) {
	n, client, relay, server, contact := newRelayedSetup(t, 1)
	stale := server.getContact()
	server.host.SetAddress(virtual.MakeAddress(99))
	server.Send(relay.getContact(), &message.Heartbeat{})
	n.RunFor(time.Second)

	assert.Equal(t, server.host.Address(), relay.GetLink(server.Self()).Address)
	assert.NoError(t, n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{Once: true}).err)
	assert.NoError(t, n.runCall(relay, stale, &message.Ack{}, rpc.CallOptions{Once: true}).err)
}

func TestHeartbeatsKeepTheAddressVerified(t *testing.T) {
	n, _, relay, server, _ := newRelayedSetup(t, 1)
	for range 400 {
		server.Send(relay.getContact(), &message.Heartbeat{})
		n.RunFor(20 * time.Second)
		require.True(t, relay.links.find(server.Self()).isVerifiedAt(server.host.Address(), relay.host.Now()))
	}
	assert.Equal(t, uint64(5), relay.Stats().TotalSent().Datagrams, "one challenge in each half hour")

	relay = n.restartPeer(relay, 0)
	server.Send(relay.getContact(), &message.Heartbeat{})
	n.RunFor(time.Second)
	assert.Equal(t, server.host.Address(), relay.GetLink(server.Self()).Address)
}

func TestOneSenderCannotDelayOthersAtARelay(t *testing.T) {
	n, flooder, relay, server, contact := newRelayedSetup(t, 0)
	server.SetHandler(func(request *rpc.Request) { request.Reply(newPayload(1)) })
	n.shouldDrop = func(sent virtual.Packet) bool {
		return sent.From != relay.host.Address() && sent.To != relay.host.Address()
	}
	flooder.SetUploadLimit(100 << 20)
	for range 1000 {
		flooder.Send(contact, newPayload(1000))
	}
	n.RunFor(testRTT)
	result := n.runCall(n.addPeer(0), contact, newPayload(1), rpc.CallOptions{Once: true})
	assert.Positive(t, relay.Stats().Drops[dropQueueFull])
	assert.Less(t, result.elapsed, 2*testRTT+50*time.Millisecond)
}

// The replies need over twice the uplink of one relay.
func TestCallsSpreadOverCongestedRelays(t *testing.T) {
	const callCount, interval = 400, 25 * time.Millisecond
	n := newTestNetwork(t, 1)
	relays, client := []*testPeer{n.addPeer(0), n.addPeer(0), n.addPeer(0), n.addPeer(0)}, n.addPeer(0)
	server, contact := n.addRelayedServer(relays...)
	server.SetHandler(func(request *rpc.Request) { request.Reply(newPayload(900)) })
	relays[0].host.Kill()
	contact.Address = netip.AddrPort{}
	for _, relay := range relays {
		relay.SetUploadLimit(20_000)
	}
	n.shouldDrop = func(sent virtual.Packet) bool {
		return sent.From == client.host.Address() && sent.To == server.host.Address() || sent.From == server.host.Address() && sent.To == client.host.Address()
	}
	require.NoError(t, n.runCall(client, contact, newPayload(1), rpc.CallOptions{}).err)
	replyCount := 0
	for range callCount {
		client.Call(contact, newPayload(1), rpc.CallOptions{Once: true}, func(_ message.Message, err error) {
			if err == nil {
				replyCount++
			}
		})
		n.RunFor(interval)
	}
	n.RunFor(defaultTimeout)
	assert.Greater(t, replyCount, callCount*3/4, "one relay carries under half")
}

func TestCallsLeaveARelayWhoseProcessorIsBusy(t *testing.T) {
	n := newTestNetwork(t, 1)
	relays, client := []*testPeer{n.addPeer(0), n.addPeer(0)}, n.addPeer(0)
	server, contact := n.addRelayedServer(relays...)
	contact.Address = netip.AddrPort{}
	n.shouldDrop = func(sent virtual.Packet) bool {
		return sent.From == client.host.Address() && sent.To == server.host.Address() || sent.From == server.host.Address() && sent.To == client.host.Address()
	}
	require.NoError(t, n.runCall(client, contact, newPayload(1), rpc.CallOptions{}).err)
	busy := slices.MaxFunc(relays, func(a, b *testPeer) int {
		return int(a.Stats().Sent[nameRelay].Datagrams - b.Stats().Sent[nameRelay].Datagrams)
	})
	busy.host.SetReceiveDelay(2 * relayDelayStep)
	for range 40 {
		require.NoError(t, n.runCall(client, contact, newPayload(1), rpc.CallOptions{Once: true}).err)
	}
	assert.Less(t, busy.Stats().Sent[nameRelay].Datagrams, uint64(10), "of 82 forwarded datagrams")
}
