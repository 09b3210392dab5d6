package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

var ephemeralOptions = rpc.CallOptions{UsesEphemeralKey: true}

func TestReplyUnderTheStoredKeyAnswersNoEphemeralCall(t *testing.T) {
	for _, form := range []packet.Form{packet.FormLong, packet.FormShort, packet.FormResponse} {
		n := newTestNetwork(t, 1)
		target, server := n.addPeer(0), n.addPeer(0)
		require.NoError(t, n.runCall(target, server.getContact(), &message.Ping{}, rpc.CallOptions{}).err)
		stolen := server.links.find(target.Self())
		// The exchange of a call is in the cleartext of its request.
		n.shouldDrop = func(sent virtual.Packet) bool {
			if h, _ := packet.ParseHeader(sent.Payload); sent.From == target.host.Address() {
				forged := server.sealFrames(stolen, stolen, form, frame{kind: kindReply, exchange: h.Exchange, payload: message.Encode(&message.Pong{})})
				n.Deliver(time.Millisecond, virtual.Packet{From: sent.To, To: sent.From, Payload: forged})
			}
			return true
		}
		require.NoError(t, n.runCall(target, server.getContact(), &message.Ping{}, rpc.CallOptions{}).err, "the forgery is valid for the stored key")
		require.ErrorIs(t, n.runCall(target, server.getContact(), &message.Ping{}, ephemeralOptions).err, rpc.ErrTimeout, "form %#x", form)
	}
}

// A local forwarder names the sender to the voters, who derive their vote keys from it.
func TestLocalEphemeralCallHasTheVoteKeyOfItsSender(t *testing.T) {
	n := newTestNetwork(t, 1)
	peer, voter := n.addPeer(10), n.addPeer(0)
	require.NoError(t, n.runCall(peer, peer.getContact(), newPayload(10), ephemeralOptions).err)
	request := peer.requests[0]
	require.True(t, request.IsLocal)
	require.NotEqual(t, peer.Self(), request.From)
	expected, _ := voter.DeriveVoteKey(request.From)
	actual, _ := peer.WrapWithEphemeralKey(peer).DeriveVoteKey(voter.Self())
	require.Equal(t, expected, actual)
	require.NoError(t, n.runCall(peer, ring.Contact{ID: request.From}, newPayload(10), rpc.CallOptions{}).err)
}

func TestBothKeysExchangeFragmentsOnEveryPath(t *testing.T) {
	n := newTestNetwork(t, 1)
	relay, behindNAT, other := n.addPeer(5000), n.addPeer(5000), n.addPeer(5000)
	n.filterUnsolicited(behindNAT)
	behindNAT.Send(relay.getContact(), &message.Heartbeat{})
	n.RunFor(time.Second)
	n.lossShare = 0.05
	natContact := ring.Contact{ID: behindNAT.Self(), Relays: []ring.Contact{relay.getContact()}}
	for _, pair := range []struct {
		caller *testPeer
		callee ring.Contact
	}{{relay, natContact}, {other, natContact}, {other, relay.getContact()}, {behindNAT, relay.getContact()}} {
		for _, options := range []rpc.CallOptions{ephemeralOptions, {}, ephemeralOptions} {
			result := n.runCall(pair.caller, pair.callee, newPayload(3000), options)
			require.NoError(t, result.err)
			require.Equal(t, newPayload(5000), result.reply)
		}
	}
}

func TestEphemeralKeySurvivesARestartOfItsPeer(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(10), n.addPeer(10)
	require.NoError(t, n.runCall(client, server.getContact(), newPayload(10), ephemeralOptions).err)
	server = n.restartPeer(server, 10)
	require.NoError(t, n.runCall(client, server.getContact(), newPayload(10), rpc.CallOptions{UsesEphemeralKey: true, Once: true}).err)
	n.RunFor(2 * shortHeaderLifetime)
	subscriber := ring.Contact{ID: server.requests[0].From, Address: client.host.Address()}
	require.NoError(t, n.runCall(server, subscriber, newPayload(10), rpc.CallOptions{}).err, "a long header names no receiver")
}

// A heartbeat is due whatever the ephemeral key has sent, but a NAT mapping exists all the same.
func TestEphemeralTrafficCountsForMappingsAndNotForHeartbeats(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, server := n.addPeer(0), n.addPeer(10)
	n.RunFor(time.Second)
	require.NoError(t, n.runCall(client, server.getContact(), newPayload(10), ephemeralOptions).err)
	view := client.GetLink(server.Self())
	require.Zero(t, view.LastSent)
	sentAt, _ := client.GetAddressUse(server.host.Address())
	require.NotZero(t, sentAt)
	require.NotZero(t, view.LastReceived)
	require.Equal(t, testRTT, view.RTT)
}
