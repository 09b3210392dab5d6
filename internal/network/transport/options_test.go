package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestPostponedRetryWaitsForItsCaller(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	isPostponed := true
	options := rpc.CallOptions{Timeout: time.Minute, PostponesRetry: func() bool { return isPostponed }}
	client.Call(server.getContact(), &message.Ack{}, options, func(message.Message, error) {})
	n.RunFor(5 * time.Second)
	require.Len(t, server.requests, 1)

	isPostponed = false
	n.RunFor(initialRTT + minTimeoutMargin + testRTT/2)
	require.Len(t, server.requests, 2)
}

func TestOneWayCallGetsNoReply(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(1)
	client.Call(server.getContact(), newPayload(3000), rpc.CallOptions{IsOneWay: true}, nil)
	n.RunFor(time.Minute)
	require.Len(t, server.requests, 1)
	require.True(t, server.requests[0].IsOneWay)
	require.Empty(t, client.calls)
}

func TestCommitTimeIsNoRoundTripTime(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{})
	server.SetHandler(func(request *rpc.Request) { server.host.After(time.Second, func() { request.Reply(&message.Ack{}) }) })
	result := n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true, AwaitsCommit: true})

	require.NoError(t, result.err)
	require.Equal(t, testRTT, client.GetLink(server.Self()).RTT)
	require.Zero(t, client.GetLoadDelay())
}

func TestQueueBeforeACommitRaisesTheLoadSignal(t *testing.T) {
	n := newTestNetwork(t, 1)
	client := n.addPeer(0)
	for range 8 {
		server := n.addPeer(0)
		n.getExtraDelay = nil
		n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{})
		server.SetHandler(func(request *rpc.Request) { server.host.After(time.Second, func() { request.Reply(&message.Ack{}) }) })
		n.getExtraDelay = func(virtual.Packet) time.Duration { return testRTT }
		n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true, AwaitsCommit: true})
	}
	require.Equal(t, 2*testRTT, overload.ExtendTimeout(client, 0, overload.Reply))
}
