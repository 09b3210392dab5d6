package nat

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// publicNetwork has public addresses, which exist only on virtual time. Loopback addresses have other scope rules.
type publicNetwork struct {
	*virtual.Network
	// sentBytes and receivedBytes are at the IP layer, and destinations holds the addresses that each host has sent to.
	sentBytes, receivedBytes map[netip.Addr]int
	destinations             map[netip.AddrPort]map[netip.AddrPort]bool
	// isFiltered, if set, selects the addresses that receive only from their destinations.
	isFiltered func(netip.AddrPort) bool
}

type publicPeer struct {
	*transport.Endpoint
	host    *virtual.Host
	mux     *rpc.Mux
	contact ring.Contact
}

func makePublicAddress(hostIndex, port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(hostIndex), 1}), uint16(port))
}

func newPublicNetwork(t *testing.T) *publicNetwork {
	n := &publicNetwork{
		Network: virtual.New(testseed.Get(t, 1)), sentBytes: map[netip.Addr]int{}, receivedBytes: map[netip.Addr]int{},
		destinations: map[netip.AddrPort]map[netip.AddrPort]bool{},
	}
	n.SetLink(func(_ *virtual.Host, sent virtual.Packet) {
		size := packet.GetIPSize(sent.To, len(sent.Payload))
		n.sentBytes[sent.From.Addr()] += size
		n.receivedBytes[sent.To.Addr()] += size
		n.destinations[sent.From][sent.To] = true
		if n.isFiltered == nil || !n.isFiltered(sent.To) || n.destinations[sent.To][sent.From] {
			n.Deliver(virtual.DefaultDelay, sent)
		}
	})
	n.RunFor(time.Second)
	return n
}

func (n *publicNetwork) addPeer(hostIndex, port int) *publicPeer {
	address := makePublicAddress(hostIndex, port)
	p := &publicPeer{host: n.AddHost(address.String(), address), mux: new(rpc.Mux)}
	p.Endpoint = transport.New(p.host, identity.GenerateKey(n.Random()), [32]byte{}, transport.Options{UploadLimit: 100_000_000})
	p.SetHandler(p.mux.Dispatch)
	p.host.SetReceiver(p.Receive)
	p.contact, n.destinations[address] = ring.Contact{ID: p.Self(), Address: address}, map[netip.AddrPort]bool{}
	return p
}

// verifyAddress makes receiver verify the address of sender, which then bundles its messages.
func (n *publicNetwork) verifyAddress(sender *publicPeer, receiver ring.Contact) {
	sender.Send(receiver, &message.Heartbeat{})
	n.RunFor(time.Second)
}

// sendOrders sends orders for new identities at orderCount ports of the host with index 9.
func (n *publicNetwork) sendOrders(sender *publicPeer, dialer ring.Contact, orderCount int) {
	for port := range orderCount {
		sender.Send(dialer, &message.DialOrder{Target: ring.Member{ID: identity.GenerateKey(n.Random()).ID(), Address: makePublicAddress(9, 1000+port)}})
	}
	n.RunFor(time.Second)
}

func (n *publicNetwork) isOrderCarriedOut(sender *publicPeer, dialer ring.Contact) (isDialed bool) {
	order := &message.DialOrder{Target: ring.Member{ID: identity.GenerateKey(n.Random()).ID(), Address: makePublicAddress(10, 1)}}
	rpc.Call(sender, dialer, order, rpc.CallOptions{Once: true}, func(reply *message.DialReply, err error) { isDialed = err == nil && reply.Dialed })
	n.RunFor(time.Second)
	return isDialed
}

func TestDialMessagesAmplifyAtMostThreeTimes(t *testing.T) {
	for name, build := range map[string]func(ring.Member) message.Message{
		"order":   func(named ring.Member) message.Message { return &message.DialOrder{Target: named} },
		"request": func(named ring.Member) message.Message { return &message.DialRequest{Dialer: named} },
	} {
		t.Run(name, func(t *testing.T) {
			n := newPublicNetwork(t)
			server, stranger, named := n.addPeer(0, 1), n.addPeer(1, 1), ring.Member{ID: identity.GenerateKey(n.Random()).ID(), Address: makePublicAddress(9, 1)}
			ServeDialBacks(server.host, server, server.mux)
			n.verifyAddress(stranger, server.contact)
			for range 200 {
				stranger.Send(server.contact, build(named))
			}
			n.RunFor(5 * time.Second)
			assert.Positive(t, n.receivedBytes[named.Address.Addr()])
			assert.LessOrEqual(t, n.receivedBytes[named.Address.Addr()], 3*n.sentBytes[stranger.contact.Address.Addr()])
		})
	}
}

func TestRelayedDialOrderIsRefused(t *testing.T) {
	n := newPublicNetwork(t)
	dialer, relay, stranger := n.addPeer(0, 1), n.addPeer(1, 1), n.addPeer(2, 1)
	ServeDialBacks(dialer.host, dialer, dialer.mux)
	n.verifyAddress(dialer, relay.contact)
	n.sendOrders(stranger, ring.Contact{ID: dialer.Self(), Relays: []ring.Contact{relay.contact}}, 20)
	require.NotZero(t, dialer.GetLink(stranger.Self()).LastReceived)
	assert.Zero(t, n.receivedBytes[makePublicAddress(9, 0).Addr()])
}

func TestDialOrdersOfOneAddressAreLimitedAndLeaveOthersServed(t *testing.T) {
	n := newPublicNetwork(t)
	dialer, observer := n.addPeer(0, 1), n.addPeer(1, 1)
	ServeDialBacks(dialer.host, dialer, dialer.mux)
	startedAt, sentCount := n.Now(), dialer.Stats().TotalSent().Datagrams
	for port := range 3 {
		stranger := n.addPeer(2, 1+port)
		n.verifyAddress(stranger, dialer.contact)
		n.sendOrders(stranger, dialer.contact, 1500)
	}
	limit := dialOrderRate.Burst + int((n.Now()-startedAt)/dialOrderRate.Interval)
	assert.LessOrEqual(t, int(dialer.Stats().TotalSent().Datagrams-sentCount), limit)
	assert.True(t, n.isOrderCarriedOut(observer, dialer.contact))
}

func TestDialOrdersCreateFewMappingsBehindNAT(t *testing.T) {
	n := newPublicNetwork(t)
	home, stranger, observer := n.addPeer(0, 1), n.addPeer(1, 1), n.addPeer(2, 1)
	monitor := New(home.host, home, home.mux, Options{PublicAddress: home.contact.Address})
	monitor.stopTimer.Stop()
	monitor.contact.IsTranslated = true
	n.verifyAddress(stranger, home.contact)
	n.sendOrders(stranger, home.contact, 500)
	assert.Len(t, n.destinations[home.contact.Address], 1+sharedMappingRate.Burst+sourceMappingRate.Burst)
	assert.True(t, n.isOrderCarriedOut(observer, home.contact))

	monitor.contact.Address = netip.AddrPort{}
	n.RunFor(time.Minute)
	assert.False(t, n.isOrderCarriedOut(observer, home.contact), "a peer without an address is no dialer")
}

// All households start in the same instant, and know only one observer.
func TestHouseholdsBehindOneCarrierAddressAllGetDialBacks(t *testing.T) {
	const householdCount = 128
	n := newPublicNetwork(t)
	observer, dialers := n.addPeer(0, 1), []*publicPeer{n.addPeer(1, 1), n.addPeer(2, 1)}
	for _, server := range append(dialers, observer) {
		ServeDialBacks(server.host, server, server.mux)
	}
	dialedCount, arrivals := 0, map[[2]identity.ID]bool{}
	for port := range householdCount {
		household := n.addPeer(3, 1+port)
		rpc.Handle(household.mux, func(request *rpc.Request, _ *message.DialBack) {
			arrivals[[2]identity.ID{household.Self(), request.From}] = true
		})
		household.Call(observer.contact, &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {
			for _, dialer := range dialers {
				request := &message.DialRequest{Dialer: dialer.contact.ToMember(), Port: uint16(1 + port), Nonce: n.Random().Uint64()}
				rpc.Call(household, observer.contact, request, rpc.CallOptions{}, func(reply *message.DialReply, err error) {
					if err == nil && reply.Dialed {
						dialedCount++
					}
				})
			}
		})
	}
	n.RunFor(callTimeout)
	assert.Equal(t, len(dialers)*householdCount, dialedCount)
	assert.Len(t, arrivals, len(dialers)*householdCount)
}

// Half of the households have a forwarded port, which only dial-backs can show.
func TestFullGroupBehindOneCarrierAddressFindsItsContactsWhenAllPeersRestart(t *testing.T) {
	const serverCount, householdCount, carrierIndex = 12, 2 * ring.MaxGroupSize, 100
	n := newPublicNetwork(t)
	n.isFiltered = func(address netip.AddrPort) bool {
		return address.Addr() == makePublicAddress(carrierIndex, 0).Addr() && address.Port()%2 == 0
	}
	for range 2 {
		var peers []*publicPeer
		var seedPeers []ring.Contact
		var monitors []*Monitor
		for index := range serverCount {
			server := n.addPeer(index, 1)
			New(server.host, server, server.mux, Options{PublicAddress: server.contact.Address})
			peers, seedPeers = append(peers, server), append(seedPeers, server.contact)
		}
		for port := range householdCount {
			household := n.addPeer(carrierIndex, 1000+port)
			peers = append(peers, household)
			monitors = append(monitors, New(household.host, household, household.mux, Options{FindSeedPeers: func(int) []ring.Contact { return seedPeers }}))
		}
		n.RunFor(2 * time.Second)
		for port, monitor := range monitors {
			contact, isDetermined := monitor.Contact()
			require.True(t, isDetermined, "household %d", port)
			require.Equal(t, port%2 == 1, contact.IsReachable(), "household %d", port)
			require.Len(t, contact.Relays, map[bool]int{true: 1, false: ring.MaxRelays}[contact.IsReachable()], "household %d", port)
		}
		for _, peer := range peers {
			peer.host.Kill()
		}
	}
}
