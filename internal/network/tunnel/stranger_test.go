package tunnel

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestAddressesThatOthersNameBecomeNoGateways(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	home, named, peers := n.addHomeProcess(RolePeer), n.addPeers(gatewayThreshold+20), n.addPeers(2*gatewayCount)
	for _, stranger := range named {
		home.transport.Send(stranger.getContact(), &message.DialBack{})
		home.transport.Call(stranger.getContact(), &message.Ping{}, rpc.CallOptions{IsNamedByRequester: true}, func(message.Message, error) {})
		n.RunFor(10 * time.Millisecond)
	}
	n.RunFor(time.Second)
	assert.Zero(t, n.dialCount)
	require.Len(t, home.ping(peers...), len(peers))
	n.RunFor(time.Second)
	assert.Len(t, home.listGateways(), gatewayCount)
	assert.False(t, slices.ContainsFunc(home.listGateways(), func(p *testProcess) bool { return !slices.Contains(peers, p) }))
}

// droppingGateway echoes probes, and drops all other frames.
type droppingGateway struct{ stream env.Stream }

func (droppingGateway) HandleOpen()  {}
func (droppingGateway) HandleClose() {}
func (g droppingGateway) HandleFrame(frame []byte) {
	if packet.Form(frame[0]) == packet.FormProbe {
		g.stream.Write([]byte{byte(packet.FormEcho)})
	}
}

func TestGatewayCannotCaptureDestinationsByClaimingTheirAddresses(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	faulty, peers, client := n.addPeers(1)[0], n.addPeers(20), n.addBlockedClient()
	n.parameters.Bootstrap = []ring.Contact{faulty.getContact()}
	var claimed []netip.AddrPort
	for index := range maxPins {
		claimed = append(claimed, virtual.MakeAddress(1000+index))
	}
	for _, peer := range peers {
		claimed = append(claimed, peer.host.Address())
	}
	faulty.accept = func(_ netip.AddrPort, stream env.Stream) env.StreamHandler {
		env.Repeat(faulty.host, 20*time.Millisecond, func() {
			for _, address := range claimed {
				stream.Write((&envelope{kind: packet.FormAddressed, address: address, datagram: []byte{0}}).encode())
			}
		})
		return droppingGateway{stream}
	}
	require.Empty(t, client.ping(faulty))
	assert.Len(t, client.ping(peers...), len(peers))
	for range 3 {
		startedAt := n.Now()
		assert.Len(t, client.ping(peers...), len(peers))
		assert.LessOrEqual(t, n.Now()-startedAt, 5*oneWayDelay, "a detour, but no retransmission")
		n.RunFor(pinLifetime)
	}
}

func TestGatewayCannotClaimALocalSource(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	client := n.addBlockedClient()
	stream := &outgoingStream{pool: client.client.pool, remote: netip.MustParseAddrPort("198.18.0.1:1")}
	for _, source := range []string{"127.0.0.1:1", "192.168.0.1:1", "[100::1]:1", "198.18.0.2:1"} {
		stream.HandleFrame((&envelope{kind: packet.FormAddressed, address: netip.MustParseAddrPort(source), datagram: []byte{0}}).encode())
	}
	assert.EqualValues(t, 1, client.transport.Stats().Received.Datagrams)
}
