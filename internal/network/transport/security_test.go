package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestReplayedReplyAnswersNoOtherCall(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(1)
	n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{})
	oldReply := n.packets[1]
	server.host.Kill()
	client = n.restartPeer(client, 0)
	n.shouldDrop = func(request virtual.Packet) bool {
		n.Deliver(time.Millisecond, oldReply)
		rebound := oldReply
		rebound.Payload = bytes.Clone(oldReply.Payload)
		copy(rebound.Payload[1:], request.Payload[1+packet.IDSize:][:packet.ExchangeSize])
		n.Deliver(time.Millisecond, rebound)
		return true
	}
	assert.ErrorIs(t, n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true}).err, rpc.ErrTimeout)
	assert.Equal(t, map[string]uint64{dropLateReply: 1, dropForged: 1}, client.Stats().Drops)
}

func TestAlteredOrForeignDatagramsAreDropped(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(0)
	n.shouldDrop = func(virtual.Packet) bool { return true }
	client.Send(server.getContact(), &message.Ack{})
	New(client.host, client.key, [32]byte{2}, Options{}).Send(server.getContact(), &message.Ack{})
	n.RunFor(0)
	original := n.packets[0]
	server.Receive(original.From, n.packets[1].Payload)
	for bit := range 8 * len(original.Payload) {
		altered := bytes.Clone(original.Payload)
		altered[bit/8] ^= 1 << (bit % 8)
		server.Receive(original.From, altered)
	}
	client.Receive(original.To, original.Payload)
	assert.Empty(t, append(server.requests, client.requests...))
	assert.Zero(t, server.links.byID.Len())

	server.Receive(original.From, original.Payload)
	assert.Len(t, server.requests, 1)
}

func TestSpoofedSourceGetsAtMostThreeTimesItsBytes(t *testing.T) {
	target := virtual.MakeAddress(99)
	for _, replySize := range []int{1, 100, 1000, 5000, 90_000} {
		for _, expectedSize := range []int{0, 200, 5000} {
			n := newTestNetwork(t, 1)
			client, server := n.addPeer(0), n.addPeer(replySize)
			// The client holds a cookie and a verified address of its own.
			for range 2 {
				n.runCall(client, server.getContact(), &message.Ping{}, rpc.CallOptions{})
			}
			client, receivedBytes := n.restartPeer(client, 0), 0
			n.shouldDrop = func(packet virtual.Packet) bool {
				if packet.To == server.host.Address() {
					packet.From, receivedBytes = target, receivedBytes+len(packet.Payload)
					n.Deliver(testRTT, packet)
				}
				return true
			}
			client.Send(server.getContact(), &message.Heartbeat{})
			n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{ReplySize: expectedSize})
			for range 50 {
				server.requests[0].Reply(newPayload(replySize))
				n.RunFor(time.Second)
			}
			sentBytes, datagramCount := n.sumTraffic(server.host.Address(), target)
			assert.Positive(t, sentBytes)
			assert.LessOrEqual(t, sentBytes+datagramCount*ipv4Overhead, 3*receivedBytes)
			assert.Equal(t, client.host.Address(), server.GetLink(client.Self()).Address)
		}
	}
}

func TestCookieIsBoundToAddressAndExpires(t *testing.T) {
	n := newTestNetwork(t, 1)
	issuer, id, address := n.addPeer(0).cookies, identity.ID{7}, virtual.MakeAddress(7)
	offer := issuer.compute(id, address, 0)
	n.RunFor(cookiePeriod)
	assert.True(t, issuer.verify(offer, id, address))
	assert.False(t, issuer.verify(offer, id, virtual.MakeAddress(8)))
	assert.False(t, issuer.verify(offer, identity.ID{8}, address))
	n.RunFor(cookiePeriod)
	assert.False(t, issuer.verify(offer, id, address))
}

func TestPaddingSavesTheChallenge(t *testing.T) {
	for size := 10; size < 14_000; size += 97 {
		n := newTestNetwork(t, 1)
		client := n.addPeer(0)
		options := rpc.CallOptions{ReplySize: len(message.Encode(newPayload(size)))}
		require.Equal(t, testRTT, n.runCall(client, n.addPeer(size).getContact(), &message.Ack{}, options).elapsed, "size %d", size)
	}
}

func TestUnpaddedRequestCostsOneMoreRoundTripOnce(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(5000)
	assert.Equal(t, 2*testRTT, n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{Once: true}).elapsed)
	n.packets = nil
	assert.Equal(t, testRTT, n.runCall(client, server.getContact(), &message.Ack{}, rpc.CallOptions{ReplySize: 5000}).elapsed)
	assert.Less(t, len(n.packets[0].Payload), 60)
}

func TestReplyThatAwaitsAChallengeIsSentOnce(t *testing.T) {
	// The last fragments of these replies have every size, so some fit the credit of the request.
	for size := 2000; size < 2000+fragmentSize; size += 20 {
		n := newTestNetwork(t, 1)
		client, server := n.addPeer(0), n.addPeer(size)
		n.runCall(client, server.getContact(), newPayload(100), rpc.CallOptions{Once: true})
		n.RunFor(time.Second)
		sentBytes, _ := n.sumTraffic(server.host.Address(), client.host.Address())
		require.Less(t, sentBytes, size+fragmentSize/2, "size %d", size)
	}
}

func TestFloodOfUnknownSendersIsBounded(t *testing.T) {
	n := newTestNetwork(t, 1)
	server := n.startPeer(identity.NewKey(identity.Seed{31: 1}), virtual.MakeAddress(9999), 0, Options{MaxLinks: 64})
	n.shouldDrop = func(virtual.Packet) bool { return true }
	for range 400 {
		n.addPeer(0).Send(server.getContact(), newPayload(20_000))
	}
	n.RunFor(0)
	for _, packet := range n.packets {
		if len(packet.Payload) > fragmentSize {
			server.Receive(packet.From, packet.Payload)
		}
	}
	assert.Equal(t, 64, server.links.byID.Len())
	assert.Len(t, server.links.byLinkID, 64)
	assert.Positive(t, server.Stats().Drops[dropRateLimit])
	assert.InDelta(t, maxRequestAssemblyBytes-15_000, server.requestParts.size, 15_000)
	n.RunFor(2 * cacheLifetime)
	assert.Zero(t, server.requestParts.size)
}

func FuzzParseFrames(f *testing.F) {
	f.Add(appendFrames(nil, 1, []frame{
		cookie(1).buildFrame(kindOffer, 1),
		{kind: kindRequest, argument: 7, exchange: 2, fragment: fragmentHeader{3, 1, 2}, poll: true, payload: []byte{9}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, isValid := parseFrames(nil, 1, data); isValid {
			reparsed, _ := parseFrames(nil, 1, appendFrames(nil, 1, parsed))
			assert.Equal(t, parsed, reparsed)
		}
	})
}

// FuzzReceive passes its input both as a datagram and as the frames of an authenticated peer
// to which a call is pending.
func FuzzReceive(f *testing.F) {
	for kind := range frameKind(kindMask + 1) {
		first := frame{kind: kind, fragment: fragmentHeader{3, 0, 2}, poll: true, payload: message.Encode(&message.Ping{})}
		f.Add(appendFrames(nil, 0, []frame{cookie(1).buildFrame(kindOffer, 0), first, first}), appendFrames(nil, 0, []frame{{kind: kind, fragment: fragmentHeader{3, 1, 2}}}))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n := newTestNetwork(t, 1)
		sender, receiver := n.addPeer(0), n.addPeer(3000)
		resultCount := 0
		receiver.Call(sender.getContact(), newPayload(3000), rpc.CallOptions{Bulk: true}, func(message.Message, error) { resultCount++ })
		n.RunFor(0)
		request, _ := packet.ParseHeader(n.packets[0].Payload)
		keys := &sender.links.open(receiver.Self()).keys
		for _, data := range [][]byte{first, second, first} {
			receiver.Receive(sender.host.Address(), data)
			for _, h := range []packet.Header{{Form: packet.FormLong, Sender: sender.Self()}, {Form: packet.FormResponse, Exchange: request.Exchange}} {
				receiver.Receive(sender.host.Address(), sender.sealer.Seal(keys, &h, data))
			}
			n.RunFor(testRTT)
		}
		n.RunFor(time.Minute)
		assert.Equal(t, 1, resultCount)
	})
}
