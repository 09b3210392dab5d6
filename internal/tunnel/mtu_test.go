package tunnel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/packet"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestKnownBugGatewayExceedsTheMinimumMTUOfIPv6(t *testing.T) {
	n := newTestNetwork(makeIPv6Address)
	client, gateways := n.addBlockedClient(), n.addPeers(gatewayCount)
	require.Len(t, client.ping(gateways...), gatewayCount)
	destination, maxSize := n.addPeers(1)[0], 0
	n.SetLink(func(sender *virtual.Host, sent virtual.Packet) {
		if sender != client.host && sent.To == destination.host.Address() {
			maxSize = max(maxSize, len(sent.Payload))
		}
	})
	client.Send(destination.host.Address(), make([]byte, packet.MaxSize))
	n.RunFor(time.Second)
	require.Positive(t, maxSize, "no gateway forwarded the datagram")
	knownbug.ExpectFailure(t, "UDP payload", func(t require.TestingT) { require.LessOrEqual(t, maxSize, packet.MaxSize, "UDP payload") })
}
