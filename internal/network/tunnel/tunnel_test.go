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
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestBlockedClientReachesPeersWithAndWithoutTCP(t *testing.T) {
	for name, makeAddress := range map[string]func(int) netip.AddrPort{"IPv4": virtual.MakeAddress, "IPv6": makeIPv6Address} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, makeAddress)
			peers, client := n.addPeers(30), n.addBlockedClient()
			for index := 0; index < len(peers); index += 2 {
				peers[index].accept = nil
			}
			assert.Len(t, client.ping(peers...), len(peers))
			// In round trips: the handshake 1, the call through a gateway 2, an address challenge 2.
			assert.LessOrEqual(t, n.Now(), firstAnswerTimeout+5*2*oneWayDelay)
			assert.True(t, client.IsActive())
			assert.Len(t, client.listGateways(), gatewayCount)
			assert.LessOrEqual(t, n.dialCount, maxInitialStreams)
		})
	}
}

func TestWorkingUDPOpensNoStream(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(2), n.addProcess(RoleClient)
	require.Len(t, client.ping(peers...), 2)
	for range 100 {
		client.transport.Send(peers[0].getContact(), &message.Heartbeat{})
		n.RunFor(5 * time.Second)
	}
	assert.Zero(t, n.dialCount)
}

func TestClientFollowsABlockThatStartsAndEnds(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(8), n.addProcess(RoleClient)
	require.Len(t, client.ping(peers...), len(peers))
	client.isUDPBlocked = true
	assert.Len(t, client.ping(peers...), len(peers))
	assert.True(t, client.IsActive())

	client.isUDPBlocked = false
	n.RunFor(recoveryInterval)
	assert.Len(t, client.ping(peers...), len(peers))
	assert.False(t, client.IsActive())
	assert.Equal(t, []netip.AddrPort{client.host.Address()}, client.ping(peers[7]))
	n.RunFor(idleTimeout + 2*redialDelay)
	assert.Empty(t, client.client.pool.streams)
	for _, peer := range peers {
		assert.Empty(t, peer.server.byCircuit)
		assert.Empty(t, peer.server.sourceCounts)
	}
}

func TestCrashedGatewaysAreReplaced(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(20), n.addBlockedClient()
	require.Len(t, client.ping(peers[:gatewayCount]...), gatewayCount)
	for _, gateway := range client.listGateways() {
		gateway.host.Kill()
	}
	assert.Len(t, client.ping(peers[gatewayCount:]...), len(peers)-gatewayCount)
	for _, gateway := range client.listGateways() {
		assert.True(t, gateway.host.IsRunning())
	}
}

func TestCongestedGatewayIsReplaced(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(20), n.addBlockedClient()
	require.Len(t, client.ping(peers[:gatewayCount]...), gatewayCount)
	n.RunFor(2 * pinLifetime)
	congested := client.listGateways()[0]
	congested.transport.ChargeOverhead(transport.DefaultUploadLimit)
	assert.Len(t, client.ping(peers...), len(peers))
	assert.NotContains(t, client.listGateways(), congested)
	assert.Len(t, client.listGateways(), gatewayCount)
}

func TestBootstrapPeerIsAGatewayOnlyUntilOthersConnect(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(10), n.addBlockedClient()
	n.parameters.Bootstrap = []ring.Contact{peers[0].getContact()}
	peers[1].accept = nil
	require.Len(t, client.ping(peers[:2]...), 2)
	for range 10 {
		require.Len(t, client.ping(peers[1:]...), len(peers)-1)
		n.RunFor(idleTimeout / 4)
	}
	assert.Empty(t, peers[0].server.byRemote)
}

func TestManyBootstrapPeersLeaveCapacityForOtherGateways(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	bootstrap, peers, client := n.addPeers(maxOutgoingStreams), n.addPeers(gatewayCount), n.addBlockedClient()
	for _, peer := range bootstrap {
		n.parameters.Bootstrap = append(n.parameters.Bootstrap, peer.getContact())
	}
	require.Len(t, client.ping(bootstrap...), len(bootstrap))
	require.Len(t, client.ping(peers...), len(peers))
	assert.Len(t, client.listGateways(), gatewayCount)
	assert.False(t, slices.ContainsFunc(client.listGateways(), func(p *testProcess) bool { return slices.Contains(bootstrap, p) }))
}

func TestSupervisorSeesOnlyRealSourceAddresses(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(gatewayCount), n.addBlockedClient()
	require.Len(t, client.ping(peers...), len(peers))
	observed := client.ping(n.supervisor)
	require.Len(t, observed, 1)
	assert.Equal(t, client.host.Address().Addr(), observed[0].Addr())

	n.RunFor(idleTimeout + 2*redialDelay)
	n.parameters.Supervisor, n.supervisor.accept = ring.Contact{}, nil
	require.Len(t, client.ping(peers...), len(peers))
	assert.Empty(t, client.ping(n.supervisor), "a datagram through a gateway must be ignored")
}

func TestUnknownAliasIsDropped(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers := n.addPeers(2)
	alias := peers[0].aliases.add(circuit{peers[1].host.Address(), 7})
	assert.NotPanics(t, func() { peers[1].Send(alias, []byte{1}) })
}

func TestServerLimitsStreams(t *testing.T) {
	peer := newTestNetwork(t, virtual.MakeAddress).addProcess(RolePeer)
	countAccepted := func(makeRemote func(int) netip.AddrPort) (count int) {
		for index := range 2 * maxPeerStreams {
			if peer.accept(makeRemote(index), &testStream{}) != nil {
				count++
			}
		}
		return count
	}
	oneHost := func(index int) netip.AddrPort { return netip.AddrPortFrom(makeIPv6Address(1).Addr(), uint16(index)) }
	assert.Equal(t, maxPeerStreams/2, countAccepted(oneHost))
	assert.Equal(t, maxPeerStreams-1, countAccepted(virtual.MakeAddress), "the host keeps one stream, like each other source")
	assert.Len(t, peer.server.byRemote, maxPeerStreams)
	peer.network.RunFor(evictionIdleTime)
	assert.Equal(t, maxPeerStreams, countAccepted(func(index int) netip.AddrPort { return virtual.MakeAddress(1000 + index) }))
	assert.Len(t, peer.server.byRemote, maxPeerStreams)
	peer.network.RunFor(2 * idleTimeout)
	assert.Empty(t, peer.server.byRemote)
}

func TestGatewayLimitsTheRateOfOneClient(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers := n.addPeers(2)
	peers[0].transport.SetUploadLimit(100 << 20)
	handler := peers[0].accept(virtual.MakeAddress(9), &testStream{})
	frame := (&envelope{kind: packet.FormAddressed, address: peers[1].host.Address(), datagram: make([]byte, 1000)}).encode()
	for range 10_000 {
		handler.HandleFrame(frame)
	}
	n.RunFor(0)
	assert.InEpsilon(t, circuitRate.Burst, peers[0].transport.Stats().TotalSent().Bytes, 0.1)
}

func TestLargestDatagramFitsAFrame(t *testing.T) {
	p := envelope{kind: packet.FormAddressed, address: makeIPv6Address(1), datagram: make([]byte, transport.MaxDatagramSize)}
	assert.LessOrEqual(t, len(p.encode()), env.MaxFrameSize)
}

func FuzzPacket(f *testing.F) {
	for kind := packet.FormProbe; kind <= packet.FormInbound; kind++ {
		f.Add((&envelope{kind: kind, address: virtual.MakeAddress(1), circuit: 7, datagram: []byte{0x20, 1}}).encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, isEnvelope := parseEnvelope(data); isEnvelope {
			again, _ := parseEnvelope(p.encode())
			assert.Equal(t, p, again)
		}
		peer := newTestNetwork(t, virtual.MakeAddress).addProcess(RolePeer)
		peer.Receive(virtual.MakeAddress(0), data)
		peer.accept(virtual.MakeAddress(9), &testStream{}).HandleFrame(data)
	})
}

func TestDeadDestinationDoesNotLookLikeAUDPBlock(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(2), n.addProcess(RoleClient)
	require.Len(t, client.ping(peers[0]), 1)
	peers[1].host.Kill()
	for range 10 {
		assert.Empty(t, client.ping(peers[1]))
	}
	assert.Zero(t, n.dialCount)
}

func TestPeersBehindCarrierGradeNATShareAnIdleGateway(t *testing.T) {
	gateway := newTestNetwork(t, virtual.MakeAddress).addPeers(1)[0]
	countAccepted := func(hostIndex int) (acceptedCount int) {
		for port := range uint16(maxPeerStreams) {
			if gateway.server.accept(netip.AddrPortFrom(virtual.MakeAddress(hostIndex).Addr(), 1+port), nil) != nil {
				acceptedCount++
			}
		}
		return acceptedCount
	}
	require.Equal(t, maxPeerStreams/2, countAccepted(100))
	require.Equal(t, maxSourceStreams, countAccepted(101))
}

// Each silence could be a UDP block, but the late answers refute that.
func TestSlowNetworkCausesFewDials(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(100), n.addProcess(RoleClient)
	require.Len(t, client.ping(peers...), len(peers))
	// Every queue empties once in 8 s, and loses 30%.
	n.SetLink(func(_ *virtual.Host, sent virtual.Packet) {
		if n.Random().Float64() >= 0.3 {
			n.Deliver(8*time.Second-n.Now()%(8*time.Second), sent)
		}
	})
	n.getStreamDelay = func() time.Duration { return 8*time.Second - n.Now()%(8*time.Second) }
	env.Repeat(client.host, 100*time.Millisecond, func() {
		client.transport.Call(peers[n.Random().IntN(len(peers))].getContact(), &message.Ping{}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
	})
	n.RunFor(time.Minute)
	dialCount := n.dialCount
	n.RunFor(5 * time.Minute)
	t.Logf("%d dials in the first minute, %d in the next five", dialCount, n.dialCount-dialCount)
	assert.LessOrEqual(t, dialCount, dialRate.Burst+int(time.Minute/dialRate.Interval))
	assert.Equal(t, dialCount, n.dialCount)
}

func TestCongestedGatewaysAreReplacedAtALimitedRate(t *testing.T) {
	n := newTestNetwork(t, virtual.MakeAddress)
	peers, client := n.addPeers(100), n.addBlockedClient()
	require.Len(t, client.ping(peers...), len(peers))
	n.getStreamDelay = func() time.Duration { return 3 * time.Second }
	env.Repeat(client.host, 100*time.Millisecond, func() {
		client.transport.Call(peers[n.Random().IntN(len(peers))].getContact(), &message.Ping{}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
	})
	n.RunFor(time.Minute)
	n.dialCount = 0
	n.RunFor(5 * time.Minute)
	t.Logf("%d dials in five minutes", n.dialCount)
	assert.LessOrEqual(t, n.dialCount, 100)
	assert.True(t, client.IsActive(), "slow streams are better than none")
}
