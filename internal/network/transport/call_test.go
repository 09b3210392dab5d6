package transport

import (
	"bytes"
	"fmt"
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

func TestCallTakesOneRoundTripAndIsEncrypted(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(900)
	secret := []byte("a key that observers must not see")
	result := n.runCall(client, server.getContact(), &message.RouteReply{Delta: secret}, rpc.CallOptions{ReplySize: 903})

	require.NoError(t, result.err)
	assert.Equal(t, newPayload(900), result.reply)
	assert.Equal(t, testRTT, result.elapsed)
	require.Len(t, n.packets, 2)
	assert.False(t, bytes.Contains(n.packets[0].Payload, secret))
	assert.Equal(t, client.Self(), server.requests[0].From)
	assert.False(t, server.requests[0].Verified)
	assert.Equal(t, testRTT, client.GetLink(server.Self()).RTT)
	assert.Equal(t, server.host.Address(), client.GetLink(server.Self()).Address)
	assert.Equal(t, Traffic{uint64(len(n.packets[1].Payload) + 28), 1, 1}, server.Stats().Sent["route_reply"])
}

func TestOverheadShrinksAfterFirstCall(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(8)
	for range 3 {
		require.NoError(t, n.runCall(client, server.getContact(), newPayload(38), rpc.CallOptions{}).err)
	}
	var overheads []int
	for index, packet := range n.packets {
		overheads = append(overheads, len(packet.Payload)-[]int{40, 10}[index%2])
	}
	assert.Equal(t, []int{71, 44, 51, 38, 45, 38}, overheads)
	assert.True(t, server.requests[1].Verified)
}

func TestEverySizeNearAFragmentBoundaryArrives(t *testing.T) {
	for _, boundary := range []int{fragmentSize, maxDirectPayload, 2 * fragmentSize} {
		for size := boundary - 8; size <= boundary+2; size++ {
			n, client, _, server, contact := newRelayedSetup(t, size)
			for _, to := range []ring.Contact{contact, n.addPeer(size).getContact()} {
				result := n.runCall(client, to, newPayload(size), rpc.CallOptions{ReplySize: 4 * size})
				require.Equal(t, newPayload(size), result.reply, "size %d", size)
			}
			require.Equal(t, newPayload(size), server.requests[0].Message)
		}
	}
}

func TestLargeMessagesSurviveLossAndReordering(t *testing.T) {
	const size = 60_000
	for seed := range uint64(20) {
		n := newTestNetwork(t, seed)
		n.lossShare, n.jitter = 0.1, 20*time.Millisecond
		client, server := n.addPeer(0), n.addPeer(size)
		result := n.runCall(client, server.getContact(), newPayload(size), rpc.CallOptions{Timeout: 20 * time.Second})

		require.NoError(t, result.err, "seed %d", seed)
		assert.Equal(t, newPayload(size), result.reply)
		assert.Equal(t, newPayload(size), server.requests[0].Message)
		assert.Less(t, client.Stats().TotalSent().Bytes, uint64(size*3/2), "seed %d", seed)
		assert.Less(t, server.Stats().TotalSent().Bytes, uint64(size*3/2), "seed %d", seed)
	}
}

func TestOnceFetchesOnlyTheLostFragment(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(3000)
	n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{})
	n.shouldDrop = func(virtual.Packet) bool { return len(n.packets) == 5 }
	result := n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true})

	assert.Equal(t, newPayload(3000), result.reply)
	assert.Equal(t, uint64(4), server.Stats().Sent["route_reply"].Datagrams)
	assert.Len(t, server.requests, 1)
}

func TestCallTimesOutWithBackoff(t *testing.T) {
	for once, expectedCount := range map[bool]int{false: 7, true: 1} {
		n := newTestNetwork(t, 1)
		client, server := n.addPeer(0), n.addPeer(0)
		server.host.Kill()
		result := n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Timeout: 10 * time.Second, Once: once})

		assert.Equal(t, callResult{nil, rpc.ErrTimeout, 10 * time.Second}, result)
		assert.EqualValues(t, expectedCount, client.Stats().Sent["ack"].Messages)
		assert.Equal(t, 1, client.GetLink(server.Self()).FailureCount)
	}
}

func TestTimeoutAdaptsToASlowPath(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.getExtraDelay = func(virtual.Packet) time.Duration { return 400 * time.Millisecond }
	client, server := n.addPeer(0), n.addPeer(1)
	for range 10 {
		require.NoError(t, n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{}).err)
	}
	assert.Equal(t, 900*time.Millisecond, client.GetLink(server.Self()).RTT)
}

func TestCancelledCallLeavesNoTimer(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(1)
	cancel := client.Call(server.getContact(), &message.Ack{}, rpc.CallOptions{}, func(message.Message, error) { t.Error("callback ran") })
	client.Flush()
	cancel()
	cancel()
	n.RunFor(time.Minute)
	assert.Equal(t, uint64(3), n.EventCount(), "only the request, the server's flush and the reply are events")
}

func TestStreamDeliversEachReplyAndThenTimesOut(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	var replies []message.Message
	var lastErr error
	client.Call(server.getContact(), newPayload(50), rpc.CallOptions{Stream: true}, func(m message.Message, err error) {
		replies, lastErr = append(replies, m), err
	})
	n.RunFor(time.Second)
	server.requests[0].Reply(newPayload(5000))
	server.requests[0].Reply(newPayload(6000))
	n.RunFor(time.Minute)

	assert.Equal(t, []message.Message{newPayload(10), newPayload(5000), newPayload(6000), nil}, replies)
	assert.ErrorIs(t, lastErr, rpc.ErrTimeout)
	assert.Len(t, server.requests, 1)
	assert.Zero(t, server.sentReplies.size+client.replyParts.size+server.deferred.size)
}

func TestRestartedPeerResetsTheShortHeader(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(1)
	n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{})
	server = n.restartPeer(server, 1)
	result := n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true})

	require.NoError(t, result.err)
	assert.Equal(t, 2*testRTT, result.elapsed)
}

func TestLocalMessagesUseNoSocket(t *testing.T) {
	n := newTestNetwork(t, 1)
	p := n.addPeer(5000)
	p.Send(ring.Contact{ID: p.Self()}, &message.Ack{})
	assert.Empty(t, p.requests)
	assert.Equal(t, newPayload(5000), n.runCall(p, p.getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true}).reply)
	assert.Len(t, p.requests, 2)
	assert.Empty(t, n.packets)
}

func TestCallReportsLocalErrors(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(1)
	lowOrder := ring.Contact{ID: identity.ID{1}, Address: server.host.Address()}
	assert.ErrorIs(t, n.runCall(client, lowOrder, &message.Ack{}, rpc.CallOptions{}).err, ErrInvalidPeer)
	assert.ErrorIs(t, n.runCall(client, server.getContact(), newPayload(rpc.MaxMessageSize), rpc.CallOptions{}).err, ErrTooLarge)
	assert.ErrorIs(t, n.runCall(client, ring.Contact{ID: server.Self()}, &message.Ack{}, rpc.CallOptions{}).err, rpc.ErrTimeout)
	assert.Empty(t, n.packets)
}

func TestDiscoverRetransmitsAndTimesOut(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	n.shouldDrop = func(virtual.Packet) bool { return len(n.packets) == 1 }
	var results []string
	onResult := func(id identity.ID, err error) { results = append(results, fmt.Sprint(id == server.Self(), err)) }
	client.Discover(server.host.Address(), time.Second, onResult)
	client.Discover(virtual.MakeAddress(99), 2*time.Second, onResult)
	client.Discover(server.host.Address(), time.Second, onResult)()
	n.RunFor(time.Minute)
	assert.Equal(t, []string{"true <nil>", fmt.Sprint(false, rpc.ErrTimeout)}, results)
}

func TestVoteKeyIsSharedByOnePair(t *testing.T) {
	n := newTestNetwork(t, 1)
	a, b, c := n.addPeer(0), n.addPeer(0), n.addPeer(0)
	keyAB, valid := a.DeriveVoteKey(b.Self())
	keyBA, _ := b.DeriveVoteKey(a.Self())
	keyAC, _ := a.DeriveVoteKey(c.Self())
	assert.True(t, valid)
	assert.Equal(t, keyAB, keyBA)
	assert.NotEqual(t, keyAB, keyAC)
	_, valid = a.DeriveVoteKey(identity.ID{})
	assert.False(t, valid)
}

func TestCallsToAPeerThatKeepsFailingAreHardlyRetransmitted(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{})
	server.host.Kill()
	var counts []int
	for range 5 {
		n.packets = nil
		n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{})
		counts = append(counts, len(n.packets))
	}
	assert.Greater(t, counts[0], 5)
	assert.Equal(t, 2, counts[4])
}
