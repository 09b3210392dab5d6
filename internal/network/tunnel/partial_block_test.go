package tunnel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Any incoming datagram counts as proof that UDP works, and a member gets those of its group all the time.
func TestKnownBugPeerWithBlockedOutgoingUDPNeverTriesTCP(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, member := n.addPeers(8), n.addProcess(RolePeer)
	require.Len(t, member.ping(peers...), len(peers))
	n.SetLink(func(_ *virtual.Host, sent virtual.Packet) {
		if sent.From != member.host.Address() {
			n.Deliver(oneWayDelay, sent)
		}
	})
	const trafficDuration = time.Minute
	for delay := time.Duration(0); delay < trafficDuration; delay += time.Second {
		peers[0].host.After(delay, func() { peers[0].transport.Send(member.getContact(), &message.Heartbeat{}) })
	}
	answeredCount := 0
	for range 3 {
		answeredCount += len(member.ping(peers...))
	}
	knownbug.ExpectFailure(t, "no ping was answered", func(t require.TestingT) {
		require.Positive(t, answeredCount, "no ping was answered")
	}, func() {
		// The fallback starts once nothing arrives.
		n.RunFor(trafficDuration)
		require.Len(t, member.ping(peers...), len(peers))
		require.True(t, member.IsActive())
	})
}

// Even the fragments for a low MTU exceed 576 bytes, and the small datagrams that pass count as proof that UDP works.
func TestKnownBugClientBehindAnMTUOf576NeverTriesTCP(t *testing.T) {
	const maxPayloadSize = 576 - 28
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(8), n.addProcess(RoleClient)
	n.SetLink(func(_ *virtual.Host, sent virtual.Packet) {
		if len(sent.Payload) <= maxPayloadSize || sent.From != client.host.Address() && sent.To != client.host.Address() {
			n.Deliver(oneWayDelay, sent)
		}
	})
	peers[0].transport.SetHandler(func(request *rpc.Request) { request.Reply(&message.RouteReply{}) })
	answeredCount, large := 0, &message.RouteReply{Delta: make([]byte, 1500)}
	for range 60 {
		client.transport.Call(peers[0].getContact(), large, rpc.CallOptions{Timeout: 10 * time.Second}, func(_ message.Message, err error) {
			if err == nil {
				answeredCount++
			}
		})
		// The bound: small requests succeed.
		require.Len(t, client.ping(peers[1:]...), len(peers)-1)
		n.RunFor(time.Second)
	}
	knownbug.ExpectMiss(t, "answered requests of 1,500 bytes", answeredCount, 30, 0)
}
