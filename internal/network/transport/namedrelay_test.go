package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// callThroughNamedRelays makes requester send one small request, and server call it back through relays callCount times.
func callThroughNamedRelays(n *testNetwork, server, requester *testPeer, relays []ring.Contact, callCount int) (answerCount int) {
	requester.Call(server.getContact(), newPayload(200), rpc.CallOptions{Once: true}, func(message.Message, error) {})
	n.RunFor(pathLifetime + time.Second)
	n.shouldDrop = func(sent virtual.Packet) bool {
		return sent.From == server.host.Address() && sent.To == requester.host.Address()
	}
	options := rpc.CallOptions{Timeout: 3 * time.Second, OnBehalfOf: server.requests[0], IsNamedByRequester: true}
	for range callCount {
		server.Call(ring.Contact{ID: requester.Self(), Relays: relays}, newPayload(90), options, func(_ message.Message, err error) {
			if err == nil {
				answerCount++
			}
		})
	}
	n.RunFor(5 * time.Second)
	return answerCount
}

func TestRelaysThatARequestNamesGetAtMostThreeTimesItsBytes(t *testing.T) {
	n := newTestNetwork(t, 1)
	server, requester, victim := n.addPeer(0), n.addPeer(0), virtual.MakeAddress(100)
	callThroughNamedRelays(n, server, requester, []ring.Contact{{ID: n.addPeer(0).Self(), Address: victim}}, 32)
	sentBytes, sentCount := n.sumTraffic(requester.host.Address(), server.host.Address())
	receivedBytes, receivedCount := n.sumTraffic(server.host.Address(), victim)
	require.Positive(t, receivedCount)
	assert.LessOrEqual(t, receivedBytes+ipv4Overhead*receivedCount, amplificationFactor*(sentBytes+ipv4Overhead*sentCount))
}

func TestNamedRelayThatAnswersCarriesAllCalls(t *testing.T) {
	for _, isDeadFirst := range []bool{false, true} {
		n := newTestNetwork(t, 1)
		server, requester, relay := n.addPeer(0), n.addPeer(10), n.addPeer(0)
		requester.Send(relay.getContact(), &message.Heartbeat{})
		relays := []ring.Contact{relay.getContact(), {ID: n.addPeer(0).Self(), Address: virtual.MakeAddress(100)}}
		if isDeadFirst {
			relays[0], relays[1] = relays[1], relays[0]
		}
		assert.Equal(t, 32, callThroughNamedRelays(n, server, requester, relays, 32))
	}
}

func TestCallAfterAnOutageOfTheRequesterStillPassesItsRelay(t *testing.T) {
	n := newTestNetwork(t, 1)
	server, requester, relay := n.addPeer(0), n.addPeer(0), n.addPeer(0)
	requester.Send(relay.getContact(), &message.Heartbeat{})
	relays := []ring.Contact{relay.getContact()}
	require.Zero(t, callThroughNamedRelays(n, server, requester, relays, 1))
	n.RunFor(pathLifetime)
	n.restartPeer(requester, 10)
	options := rpc.CallOptions{OnBehalfOf: server.requests[0], IsNamedByRequester: true}
	require.NoError(t, n.runCall(server, ring.Contact{ID: requester.Self(), Relays: relays}, newPayload(90), options).err)
}
