package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestOnlyALocalQueueCountsAsACongestedLink(t *testing.T) {
	n := newTestNetwork(t, 1)
	local, delayed := n.addPeer(0), map[*testPeer]bool{}
	var others []*testPeer
	for range 2 * minSlowReplyCount {
		others = append(others, n.addPeer(1))
	}
	n.getExtraDelay = func(sent virtual.Packet) time.Duration {
		for p := range delayed {
			if p.host.Address() == sent.From {
				return 650 * time.Millisecond
			}
		}
		return 0
	}
	pingOthers := func() {
		for _, p := range others {
			local.Call(p.getContact(), &message.Ping{}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
		}
		n.RunFor(2 * time.Second)
	}
	for _, p := range others[1:] {
		delayed[p] = true
	}
	pingOthers()
	require.False(t, local.IsLinkCongested(), "one peer is fast")
	delayed = map[*testPeer]bool{local: true}
	pingOthers()
	require.True(t, local.IsLinkCongested())
	clear(delayed)
	pingOthers()
	require.False(t, local.IsLinkCongested())
}

func (n *testNetwork) callDeadPeers(client *testPeer) {
	for range 4 * minSlowReplyCount {
		dead := n.addPeer(10)
		dead.host.Kill()
		client.Call(dead.getContact(), newPayload(10), rpc.CallOptions{}, func(message.Message, error) {})
	}
}

func TestDeadPeersDelayNoRetransmission(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	n.callDeadPeers(client)
	require.NoError(t, n.runCall(client, server.getContact(), newPayload(10), rpc.CallOptions{}).err)
	n.RunFor(2 * time.Second)
	lossEndsAt := n.Now() + testRTT
	n.shouldDrop = func(virtual.Packet) bool { return n.Now() < lossEndsAt }
	result := n.runCall(client, server.getContact(), newPayload(10), rpc.CallOptions{})
	require.NoError(t, result.err)
	require.Less(t, result.elapsed, time.Second)
}

// delayAllPaths makes client measure round trips of 3 s, with calls that expire before their replies.
func (n *testNetwork) delayAllPaths(client *testPeer) {
	n.getExtraDelay = func(virtual.Packet) time.Duration { return 1500 * time.Millisecond }
	for range minSlowReplyCount {
		client.Call(n.addPeer(10).getContact(), newPayload(10), rpc.CallOptions{Timeout: time.Second}, func(message.Message, error) {})
	}
	n.RunFor(4 * time.Second)
}

func TestNoCallIsRetransmittedBeforeAnyReplyCanArrive(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	n.delayAllPaths(client)
	require.NoError(t, n.runCall(client, server.getContact(), newPayload(10), rpc.CallOptions{}).err)
	_, datagramCount := n.sumTraffic(client.host.Address(), server.host.Address())
	require.Equal(t, 1, datagramCount)
}

func TestCallsTakeARelayAfterDeadPeersOrASlowNetwork(t *testing.T) {
	for _, prepare := range []func(*testNetwork, *testPeer){(*testNetwork).callDeadPeers, (*testNetwork).delayAllPaths} {
		for _, isOnce := range []bool{false, true} {
			n := newTestNetwork(t, 1)
			relay, client := n.addPeer(0), n.addPeer(0)
			_, contact := n.addRelayedServer(relay)
			prepare(n, client)
			n.getExtraDelay, n.shouldDrop = nil, func(p virtual.Packet) bool { return p.From != relay.host.Address() && p.To != relay.host.Address() }
			n.RunFor(2 * time.Second)
			var err error
			for range 10 {
				err = n.runCall(client, contact, newPayload(10), rpc.CallOptions{Timeout: 2 * time.Second, Once: isOnce}).err
			}
			require.NoError(t, err, "the last call")
		}
	}
}
