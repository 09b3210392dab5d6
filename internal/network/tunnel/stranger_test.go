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

func makeCarrierAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(virtual.MakeAddress(5000).Addr(), uint16(1000+port))
}

func TestStrayDatagramsWithdrawNoAddress(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	home, callers := n.addHomeProcess(RolePeer), n.addPeers(300)
	for index := range 2 * maxMappings {
		home.Receive(virtual.MakeAddress(1000+index), []byte{0})
		home.Receive(makeCarrierAddress(index), []byte{byte(packet.FormProbe)})
		n.RunFor(time.Millisecond)
	}
	assert.Len(t, home.mappings.usedAt, maxSourceMappings+maxSurplusMappings)
	for _, caller := range callers {
		require.Len(t, caller.ping(home), 1)
	}
	assert.False(t, home.HasTooManyCallers())
	n.RunFor(mappingLifetime + time.Second)
	require.Len(t, callers[0].ping(home), 1)
	require.Len(t, n.addPeers(1)[0].ping(home), 1)
	assert.Zero(t, home.mappings.surplusCount)
}

func TestAllCallersBehindOneCarrierAddressReachAPeerWithAForwardedPort(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	home, relay := n.addHomeProcess(RolePeer), n.addPeers(1)[0]
	home.transport.Send(relay.getContact(), &message.Heartbeat{})
	n.RunFor(time.Second)
	contact := home.getContact()
	contact.Relays, n.makeAddress = []ring.Contact{relay.getContact()}, makeCarrierAddress
	answerCount, directCount := 0, 0
	for range maxMappings {
		rpc.Call(n.addProcess(RoleClient).transport, contact, &message.Ping{}, rpc.CallOptions{Timeout: 2 * time.Second}, func(pong *message.Pong, err error) {
			if assert.NoError(t, err) {
				answerCount++
				if pong.Observed.IsValid() {
					directCount++
				}
			}
		})
		n.RunFor(10 * time.Millisecond)
	}
	n.RunFor(2 * time.Second)
	assert.Equal(t, maxMappings, answerCount)
	assert.GreaterOrEqual(t, directCount, maxSourceMappings+maxSurplusMappings)
	assert.False(t, home.HasTooManyCallers())
}

func TestFewAddressesCannotHoldAllStreamsOfAGateway(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	gateway := n.addPeers(1)[0]
	openStreams := func() {
		for index := range 5 * maxPeerStreams {
			gateway.accept(netip.AddrPortFrom(virtual.MakeAddress(1000+index/maxPeerStreams).Addr(), uint16(n.Random().Uint32())), &testStream{})
		}
	}
	openStreams()
	require.Len(t, gateway.server.byRemote, maxPeerStreams)
	client := n.addBlockedClient()
	startedAt := n.Now()
	require.Len(t, client.ping(gateway), 1)
	openStreams()
	require.Len(t, client.ping(gateway), 1)
	assert.Less(t, n.Now()-startedAt, time.Second)
}
