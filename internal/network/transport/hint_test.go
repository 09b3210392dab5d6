package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// addRelayedServer returns a server and its contact, with an address and relays that it has contacted.
func (n *testNetwork) addRelayedServer(relays ...*testPeer) (*testPeer, ring.Contact) {
	server := n.addPeer(10)
	contact := server.getContact()
	for _, relay := range relays {
		server.Send(relay.getContact(), &message.Heartbeat{})
		contact.Relays = append(contact.Relays, relay.getContact())
	}
	n.RunFor(time.Second)
	return server, contact
}

func TestCallerKeepsADirectPathOnlyWhileItAnswers(t *testing.T) {
	for _, isUnconfirmed := range []bool{false, true} {
		n := newTestNetwork(t, 1)
		relay, client, isCut := n.addPeer(0), n.addPeer(0), false
		server, contact := n.addRelayedServer(relay)
		contact.IsUnconfirmed = isUnconfirmed
		n.shouldDrop = func(p virtual.Packet) bool {
			return isCut && p.From != relay.host.Address() && p.To != relay.host.Address()
		}
		// measureCall returns the duration of a call after two minutes of calls, all of which must succeed.
		measureCall := func() (result callResult) {
			for range 24 {
				n.RunFor(5 * time.Second)
				result = n.runCall(client, contact, newPayload(10), rpc.CallOptions{})
				require.NoError(t, result.err)
			}
			return result
		}
		require.Equal(t, testRTT, measureCall().elapsed)
		isCut = true
		require.Equal(t, 2*testRTT, measureCall().elapsed)
		require.False(t, server.requests[len(server.requests)-1].Address.IsValid())
		isCut = false
		require.Equal(t, testRTT, measureCall().elapsed)
	}
}

func TestUnconfirmedAddressNeedsNoWorkingRelay(t *testing.T) {
	n := newTestNetwork(t, 1)
	relay, client := n.addPeer(0), n.addPeer(0)
	_, contact := n.addRelayedServer(relay)
	contact.IsUnconfirmed = true
	relay.host.Kill()
	result := n.runCall(client, contact, newPayload(10), rpc.CallOptions{Once: true})
	require.NoError(t, result.err)
	require.Equal(t, testRTT, result.elapsed)
}

// The client calls one of 40 servers twice a second, of which half have only relays.
func TestSlowNetworkGetsHardlyMoreDatagrams(t *testing.T) {
	countDatagrams := func(delay time.Duration, lossShare float64) int {
		n := newTestNetwork(t, 1)
		relays, client := []*testPeer{n.addPeer(0), n.addPeer(0), n.addPeer(0), n.addPeer(0)}, n.addPeer(0)
		var contacts []ring.Contact
		for index := range 40 {
			_, contact := n.addRelayedServer(relays...)
			if index%2 == 0 {
				contact = ring.Contact{ID: contact.ID, Relays: contact.Relays}
			}
			contacts = append(contacts, contact)
		}
		env.Repeat(client.host, 500*time.Millisecond, func() {
			client.Call(contacts[n.Random().IntN(len(contacts))], newPayload(10), rpc.CallOptions{}, func(message.Message, error) {})
		})
		n.RunFor(time.Minute)
		n.lossShare, n.getExtraDelay = lossShare, func(virtual.Packet) time.Duration { return delay }
		n.RunFor(10 * time.Second)
		n.packets = nil
		n.RunFor(5 * time.Minute)
		return len(n.packets)
	}
	idleCount, slowCount := countDatagrams(0, 0), countDatagrams(2*time.Second, 0.3)
	t.Logf("%d datagrams when calm, %d when slow", idleCount, slowCount)
	require.Less(t, slowCount, idleCount*3/2)
}
