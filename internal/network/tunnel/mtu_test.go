package tunnel

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// measureLargestEnvelope echoes messages of every size around a full datagram through gateways, directly
// and through a relay. The first attempt is lost, so that the next has a long header beside a cookie. It
// returns the largest UDP payload with an envelope.
func measureLargestEnvelope(t *testing.T, makeAddress func(int) netip.AddrPort) (maxSize int) {
	n := newTestNetwork(t, makeAddress)
	client, gateways := n.addBlockedClient(), n.addPeers(gatewayCount)
	require.Len(t, client.ping(gateways...), gatewayCount)
	var isOffline bool
	n.SetLink(func(_ *virtual.Host, sent virtual.Packet) {
		if _, isEnvelope := parseEnvelope(sent.Payload); isEnvelope {
			maxSize = max(maxSize, len(sent.Payload))
		}
		if !isOffline && sent.From != client.host.Address() && sent.To != client.host.Address() {
			n.Deliver(oneWayDelay, sent)
		}
	})
	for size := 1000; size < packet.MaxSize+10; size++ {
		peers := n.addPeers(2)
		destination, relay := peers[0], peers[1]
		destination.transport.SetHandler(func(request *rpc.Request) { request.Reply(request.Message) })
		destination.transport.Send(relay.getContact(), &message.Heartbeat{})
		require.Len(t, client.ping(destination, relay), 2)
		relayed := ring.Contact{ID: destination.transport.Self(), Relays: []ring.Contact{relay.getContact()}}
		for _, to := range []ring.Contact{relayed, destination.getContact()} {
			var echo message.Message
			sent := &message.RouteReply{Delta: make([]byte, size)}
			client.transport.Call(to, sent, rpc.CallOptions{}, func(reply message.Message, _ error) { echo = reply })
			isOffline = true
			n.RunFor(2 * oneWayDelay)
			isOffline = false
			require.True(t, n.RunUntil(time.Minute, func() bool { return echo != nil }), "size %d", size)
			require.Equal(t, sent, echo)
		}
	}
	return maxSize
}

func TestGatewayKeepsToTheMinimumMTUOfIPv6(t *testing.T) {
	maxSize := measureLargestEnvelope(t, makeIPv6Address)
	require.Positive(t, maxSize, "no gateway forwarded a datagram")
	require.LessOrEqual(t, maxSize, packet.MaxSize, "UDP payload")
}

func TestGatewayForwardsFullDatagramsOverIPv4(t *testing.T) {
	require.Greater(t, measureLargestEnvelope(t, virtual.MakeAddress), packet.MaxSize*9/10, "UDP payload")
}
