package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

// callDeadPeers starts as many calls from client to dead peers as make a stall.
func (n *testNetwork) callDeadPeers(client *testPeer) {
	for range stallCallCount {
		dead := n.addPeer(10)
		dead.host.Kill()
		client.Call(dead.getContact(), newPayload(10), rpc.CallOptions{}, func(message.Message, error) {})
	}
}

func TestKnownBugDeadPeersDelayTheNextRetransmission(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	n.callDeadPeers(client)
	require.NoError(t, n.runCall(client, server.getContact(), newPayload(10), rpc.CallOptions{}).err)
	n.RunFor(2 * time.Second)
	lossEndsAt := n.Now() + testRTT
	n.shouldDrop = func(virtual.Packet) bool { return n.Now() < lossEndsAt }
	result := n.runCall(client, server.getContact(), newPayload(10), rpc.CallOptions{})
	require.NoError(t, result.err)
	knownbug.ExpectMiss(t, "duration of a call with one lost datagram", result.elapsed, time.Second, 4*time.Second)
}

// No call can get the timely answer that ends the stall, because a stalled process takes no relay.
func TestKnownBugStallLastsWhileOnlyRelaysWork(t *testing.T) {
	for _, isOnce := range []bool{false, true} {
		n := newTestNetwork(t, 1)
		relay, client := n.addPeer(0), n.addPeer(0)
		_, contact := n.addRelayedServer(relay)
		n.shouldDrop = func(p virtual.Packet) bool { return p.From != relay.host.Address() && p.To != relay.host.Address() }
		n.callDeadPeers(client)
		n.RunFor(2 * time.Second)
		require.True(t, client.stall.isStalled())
		var err error
		for range 10 {
			err = n.runCall(client, contact, newPayload(10), rpc.CallOptions{Timeout: 2 * time.Second, Once: isOnce}).err
		}
		knownbug.ExpectFailure(t, "the last call", func(t require.TestingT) { require.NoError(t, err, "the last call") }, func() {
			require.ErrorIs(t, err, rpc.ErrTimeout)
		})
	}
}
