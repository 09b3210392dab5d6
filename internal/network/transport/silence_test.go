package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// disconnect drops all datagrams from and to peers.
func (n *testNetwork) disconnect(peers ...*testPeer) {
	n.shouldDrop = func(packet virtual.Packet) bool {
		for _, p := range peers {
			if packet.To == p.host.Address() || packet.From == p.host.Address() {
				return true
			}
		}
		return false
	}
}

// sendLoad sends each of contacts ten requests and ten one-way messages a second.
func (n *testNetwork) sendLoad(from *testPeer, duration time.Duration, contacts ...ring.Contact) {
	for range duration / (100 * time.Millisecond) {
		for _, to := range contacts {
			from.Call(to, newPayload(1), rpc.CallOptions{Timeout: 2 * time.Second}, func(message.Message, error) {})
			from.Send(to, newPayload(2))
		}
		n.RunFor(100 * time.Millisecond)
	}
}

func TestSilentPeerGetsTwoDatagramsInEachTrialInterval(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	n.sendLoad(client, time.Second, server.getContact())
	n.disconnect(server)
	n.sendLoad(client, 15*time.Second, server.getContact())
	n.packets = nil
	n.sendLoad(client, 5*maxTrialInterval, server.getContact())
	assert.InDelta(t, 10, len(n.packets), 1)

	n.shouldDrop, server.requests = nil, nil
	n.sendLoad(client, maxTrialInterval, server.getContact())
	assert.NotEmpty(t, server.requests, "a trial finds the peer")
}

func TestDatagramOfASilentPeerTransmitsItsCallsAndMakesOtherTrialsDue(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, first, second := n.addPeer(0), n.addPeer(10), n.addPeer(10)
	n.disconnect(first, second)
	n.sendLoad(client, 12*time.Second, first.getContact(), second.getContact())
	n.shouldDrop = nil
	first.Send(client.getContact(), &message.Heartbeat{})
	for _, server := range []*testPeer{first, second} {
		result := n.runCall(client, server.getContact(), newPayload(5000), rpc.CallOptions{Once: true})
		require.NoError(t, result.err)
		assert.Less(t, result.elapsed, 2*testRTT)
	}
}

func TestPeerThatAnswersOnlyPingsGetsAllRequests(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	for range 600 {
		client.Call(server.getContact(), newPayload(1), rpc.CallOptions{Once: true}, func(message.Message, error) {})
		n.RunFor(100 * time.Millisecond)
	}
	n.RunFor(time.Second)
	assert.Len(t, server.requests, 600)
}

func TestFalseAddressDoesNotSilenceAPeer(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	n.sendLoad(client, 12*time.Second, ring.Contact{ID: server.Self(), Address: virtual.MakeAddress(99)})
	require.Positive(t, client.Stats().Drops[dropSilentPeer])
	assert.NoError(t, n.runCall(client, server.getContact(), newPayload(1), rpc.CallOptions{Once: true}).err)
}

func TestRelayForwardsOnlyTrialsToAPeerWithoutKeepalives(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, relay, server := n.addPeer(0), n.addPeer(0), n.addPeer(10)
	client.DisableSuppression()
	contact := ring.Contact{ID: server.Self(), Relays: []ring.Contact{relay.getContact()}}
	server.Send(relay.getContact(), &message.Heartbeat{})
	n.RunFor(time.Second)
	n.disconnect(server)
	n.sendLoad(client, maxRelayedIdleTime+15*time.Second, contact)
	n.packets = nil
	n.sendLoad(client, 5*maxTrialInterval, contact)
	_, forwardedCount := n.sumTraffic(relay.host.Address(), server.host.Address())
	assert.InDelta(t, 5, forwardedCount, 1)

	n.shouldDrop = nil
	server.Send(relay.getContact(), &message.Heartbeat{})
	n.RunFor(testRTT)
	assert.NoError(t, n.runCall(client, contact, newPayload(1), rpc.CallOptions{Once: true}).err)
}

func TestHeartbeatToASilentReachablePeerTakesNoRelay(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, relay, server := n.addPeer(0), n.addPeer(0), n.addPeer(10)
	contact := server.getContact()
	contact.Relays = []ring.Contact{relay.getContact()}
	n.disconnect(server)
	n.sendLoad(client, 5*time.Second, contact)
	n.RunFor(10 * time.Second)
	n.packets = nil
	client.Send(contact, &message.Heartbeat{})
	n.RunFor(time.Second)
	require.Len(t, n.packets, 1)
	assert.Equal(t, server.host.Address(), n.packets[0].To)
}

func TestDiscoveryOfASilentAddressIsRetransmittedOnlyWhileNoOtherPeerAnswers(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	countRequests := func() int {
		n.packets = nil
		client.Discover(virtual.MakeAddress(99), 2*time.Second, func(_ identity.ID, err error) { assert.ErrorIs(t, err, rpc.ErrTimeout) })
		n.RunFor(3 * time.Second)
		return len(n.packets)
	}
	assert.Equal(t, 4, countRequests())
	assert.Equal(t, 4, countRequests())
	require.NoError(t, n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{}).err)
	assert.Equal(t, 1, countRequests())
}
