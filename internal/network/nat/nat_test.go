package nat

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

const decisionTimeout = 6 * time.Second

// testNetwork connects peers through emulated home links with NAT timeouts of 30 s.
type testNetwork struct {
	*virtual.Network
	topology  *link.Topology
	lossShare float64
	// extraDelay and extraLossShare apply to all paths.
	extraDelay     time.Duration
	extraLossShare float64
	peers          []*testPeer
	// seed peers is what FindSeedPeers samples from.
	seedPeers []ring.Contact
}

type testPeer struct {
	*Monitor
	site        link.Site
	link        *link.Link
	host        *virtual.Host
	endpoint    *transport.Endpoint
	mux         *rpc.Mux
	nat         link.NAT
	changeCount int
	// forwarded is an external address that passes the NAT.
	forwarded netip.AddrPort
}

func newTestNetwork(t *testing.T, seed uint64, seedPeerCount int) *testNetwork {
	n := &testNetwork{Network: virtual.New(testseed.Get(t, seed)), topology: link.NewTopology(seed, nil, func(probability float64) time.Duration {
		return time.Duration((20 + 280*probability) * float64(time.Millisecond))
	})}
	n.SetLink(func(sender *virtual.Host, sent virtual.Packet) {
		senderSite, _ := link.FindSite(sender.Address())
		site, found := link.FindSite(sent.To)
		packet, isSent := n.peers[senderSite.Host].link.Send(n.Now(), sent.To, len(sent.Payload))
		if found && isSent && site.Host < len(n.peers) && (n.extraLossShare == 0 || n.Random().Float64() >= n.extraLossShare) {
			payload := slices.Clone(sent.Payload)
			n.After(packet.ArrivesAt-n.Now()+n.extraDelay, func() {
				if receiver := n.peers[site.Host]; sent.To == receiver.forwarded || receiver.link.Receive(packet) {
					receiver.host.Receive(packet.From, payload)
				}
			})
		}
	})
	for range seedPeerCount {
		n.addHelper()
	}
	return n
}

// addEndpoint starts a peer without a Monitor.
func (n *testNetwork) addEndpoint(natType link.NATType) *testPeer {
	p := &testPeer{site: link.Site{Host: len(n.peers)}, nat: link.NAT{Type: natType, Timeout: 30 * time.Second}}
	profile := link.Profile{Site: p.site, LossShare: n.lossShare, NAT: p.nat}
	p.link = link.New(n.topology, profile, n.Random().Uint64())
	n.peers = append(n.peers, p)
	n.startEndpoint(p)
	return p
}

func (n *testNetwork) startEndpoint(p *testPeer) {
	p.host, p.mux = n.AddHost(fmt.Sprint(p.site.Host), p.site.Address(0)), new(rpc.Mux)
	p.endpoint = transport.New(p.host, identity.NewKey(identity.Seed{byte(p.site.Host)}), [32]byte{}, transport.Options{})
	p.endpoint.SetHandler(p.mux.Dispatch)
	p.host.SetReceiver(p.endpoint.Receive)
}

func (n *testNetwork) startMonitor(p *testPeer) *testPeer {
	p.Monitor = New(p.host, p.endpoint, p.mux, Options{
		FindSeedPeers: func(count int) (seedPeers []ring.Contact) {
			for _, index := range n.Random().Perm(len(n.seedPeers))[:min(count, len(n.seedPeers))] {
				seedPeers = append(seedPeers, n.seedPeers[index])
			}
			return seedPeers
		},
		IsLocalAddress: p.nat.IsLocalAddress,
		OnChange:       func() { p.changeCount++ },
	})
	return p
}

func (n *testNetwork) addPeer(natType link.NATType) *testPeer {
	return n.startMonitor(n.addEndpoint(natType))
}

func (n *testNetwork) addHelper() *testPeer {
	p := n.addEndpoint(link.Public)
	p.Monitor = New(p.host, p.endpoint, p.mux, Options{PublicAddress: p.link.Address()})
	n.seedPeers = append(n.seedPeers, p.contact)
	return p
}

// pingFromNewClient reports whether a new client behind NAT reaches p through its contact.
func (n *testNetwork) pingFromNewClient(p *testPeer) (reached bool) {
	n.addEndpoint(link.Symmetric).endpoint.Call(p.contact, &message.Ping{}, rpc.CallOptions{}, func(_ message.Message, err error) { reached = err == nil })
	return n.RunUntil(5*time.Second, func() bool { return reached })
}

var reachabilityByNAT = map[link.NATType]bool{link.Public: true, link.FullCone: true, link.PortRestricted: false, link.Symmetric: false}

func TestEachNATTypeGetsAStableWorkingContact(t *testing.T) {
	for natType, isReachable := range reachabilityByNAT {
		t.Run(string(natType), func(t *testing.T) {
			n := newTestNetwork(t, 1, 30)
			p := n.addPeer(natType)
			require.True(t, n.RunUntil(decisionTimeout, func() bool { return p.isDetermined }))
			decidedAt := n.Now()
			assert.Equal(t, isReachable, p.contact.IsReachable())
			assert.Equal(t, natType == link.FullCone, p.contact.IsTranslated)
			assert.Equal(t, isReachable, p.contact.Address.IsValid())
			assert.Len(t, p.contact.Relays, map[bool]int{true: 1, false: ring.MaxRelays}[isReachable])
			for range 10 {
				n.RunFor(7 * time.Minute)
				assert.True(t, n.pingFromNewClient(p))
			}
			assert.Equal(t, 1, p.changeCount)
			rate := float64(p.endpoint.Stats().TotalSent().Datagrams) / n.Now().Seconds()
			t.Logf("decided after %v, %.2f datagrams/s", decidedAt, rate)
			assert.Less(t, rate, 0.3)
		})
	}
}

// addFaultyPeer adds a seed peer that claims dial-backs without sending them, and dials from its own
// address, to which a NAT mapping exists.
func (n *testNetwork) addFaultyPeer() {
	p := n.addHelper()
	rpc.Handle(p.mux, func(request *rpc.Request, m *message.DialRequest) {
		p.endpoint.Send(ring.Contact{ID: request.From, Address: request.Address}, &message.DialBack{Nonce: m.Nonce})
		request.Reply(&message.DialReply{Dialed: true})
	})
	rpc.Handle(p.mux, func(request *rpc.Request, _ *message.DialOrder) { request.Reply(&message.DialReply{Dialed: true}) })
}

func TestDecisionSurvivesLiarsLossAndDeadSeedPeers(t *testing.T) {
	slowtest.Skip(t)
	for natType, isReachable := range reachabilityByNAT {
		wrongCount := 0
		for seed := range uint64(50) {
			n := newTestNetwork(t, seed, 0)
			n.lossShare = 0.03
			for range 20 {
				n.addHelper()
			}
			for index := range 5 {
				n.addFaultyPeer()
				n.peers[index].host.Kill()
			}
			p := n.addPeer(natType)
			n.RunFor(time.Minute)
			require.True(t, p.isDetermined)
			assert.True(t, n.pingFromNewClient(p), "%s, seed %d", natType, seed)
			if p.contact.IsReachable() != isReachable {
				wrongCount++
			}
		}
		t.Logf("%s: %d of 50 misclassified", natType, wrongCount)
		if isReachable {
			assert.LessOrEqual(t, wrongCount, 5, "a reachable peer may use relays needlessly")
		} else {
			assert.Zero(t, wrongCount)
		}
	}
}

func TestMinorityCannotChooseTheAddress(t *testing.T) {
	n := newTestNetwork(t, 1, 3)
	p := n.addPeer(link.Public)
	actual, forged := p.link.Address(), virtual.MakeAddress(7)
	var observations []observation
	for index, address := range []netip.AddrPort{forged, actual, actual} {
		observations = append(observations, observation{n.seedPeers[index], address})
	}
	p.stopTimer.Stop()
	p.check, p.checkInterval = &check{Monitor: p.Monitor}, time.Second
	p.check.evaluateObservations(observations)
	n.RunFor(time.Second)
	assert.Equal(t, actual, p.contact.Address)
}

func TestNewNetworkStartsFromTheSupervisorAlone(t *testing.T) {
	for seed := range uint64(20) {
		n := newTestNetwork(t, seed, 0)
		supervisor := n.addEndpoint(link.Public)
		ServeDialBacks(supervisor.host, supervisor.endpoint, supervisor.mux)
		var peers []*testPeer
		for range 4 {
			peers = append(peers, n.addPeer(link.PortRestricted), n.addPeer(link.Public), n.addPeer(link.Symmetric), n.addPeer(link.Public))
		}
		n.RunFor(time.Second)
		assert.False(t, peers[0].isDetermined)

		n.seedPeers = []ring.Contact{{ID: supervisor.endpoint.Self(), Address: supervisor.link.Address()}}
		require.True(t, n.RunUntil(decisionTimeout, func() bool {
			return !slices.ContainsFunc(peers, func(p *testPeer) bool { return !p.contact.IsUnconfirmed })
		}), "the observed address is published as a hint")
		// This stands in for the registry.
		for range 60 {
			n.seedPeers = n.seedPeers[:1]
			for _, p := range peers {
				n.seedPeers = append(n.seedPeers, p.contact)
			}
			n.RunFor(time.Second)
		}
		for index, p := range peers {
			assert.False(t, index%2 == 0 && p.contact.IsReachable(), "seed %d, peer %d", seed, index)
			assert.True(t, n.pingFromNewClient(p), "seed %d, peer %d", seed, index)
		}
	}
}

func TestContactFollowsAddressChangeAndSuspension(t *testing.T) {
	for natType, isReachable := range reachabilityByNAT {
		n := newTestNetwork(t, 1, 30)
		p := n.addPeer(natType)
		for changeCount, suspension := range []time.Duration{0, time.Hour} {
			n.RunFor(time.Minute)
			p.host.Suspend()
			p.link.SetConditions(link.Conditions{AddressChanges: changeCount + 1})
			n.RunFor(suspension)
			p.host.Resume()
			n.RunFor(30 * time.Second)
			assert.Equal(t, isReachable, p.contact.IsReachable(), natType)
			assert.True(t, n.pingFromNewClient(p), natType)
		}
	}
}

func TestFailedRelayIsReplaced(t *testing.T) {
	n := newTestNetwork(t, 1, 30)
	p := n.addPeer(link.PortRestricted)
	n.RunFor(time.Minute)
	relays := p.contact.Relays
	site, _ := link.FindSite(relays[0].Address)
	n.peers[site.Host].host.Kill()
	n.RunFor(100 * time.Second)
	require.Len(t, p.contact.Relays, ring.MaxRelays)
	assert.Equal(t, relays[1:], p.contact.Relays[:3])
	assert.NotContains(t, p.contact.Relays, relays[0])
}

func TestMappingsOfThePreviousRunAreNotEvidence(t *testing.T) {
	n := newTestNetwork(t, 1, 24)
	p := n.addPeer(link.PortRestricted)
	n.RunFor(time.Minute)
	for _, seedPeer := range n.seedPeers[:12] {
		p.endpoint.Send(seedPeer, &message.Heartbeat{})
	}
	n.RunFor(time.Second)
	n.startEndpoint(p)
	n.startMonitor(p)
	n.RunFor(20 * time.Second)
	assert.False(t, p.contact.IsReachable())
}

func TestRelayRefusesClientsOverItsLimit(t *testing.T) {
	n := newTestNetwork(t, 1, 1)
	acceptedCount := 0
	for range maxRelayClients + 5 {
		rpc.Call(n.addEndpoint(link.Symmetric).endpoint, n.seedPeers[0], &message.RelayRequest{}, rpc.CallOptions{}, func(reply *message.RelayReply, err error) {
			if err == nil && reply.Accepted {
				acceptedCount++
			}
		})
	}
	n.RunFor(5 * time.Second)
	assert.Equal(t, maxRelayClients, acceptedCount)
}
