package nat

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/link"
)

// removeDialers makes all seed peers bootstrap peers of p, which never dial back.
func (n *testNetwork) removeDialers(p *testPeer) {
	p.options.ListBootstrapPeers = func() []ring.Contact { return n.seedPeers }
}

func (n *testNetwork) waitUntilReachable(p *testPeer, timeout time.Duration) bool {
	return n.RunUntil(timeout, func() bool { return p.contact.IsReachable() })
}

// Without dialers, a server and a peer behind a filter receive the same packets.
func TestUntestedAddressIsOnlyAHint(t *testing.T) {
	for _, natType := range []link.NATType{link.Public, link.FullCone, link.PortRestricted} {
		n := newTestNetwork(t, 1, 2)
		p := n.addPeer(natType)
		n.removeDialers(p)
		n.RunFor(decisionTimeout)
		require.True(t, p.contact.IsUnconfirmed, natType)
		require.Len(t, p.contact.Relays, 2, natType)
		require.True(t, n.pingFromNewClient(p), natType)

		var reply *message.RelayReply
		rpc.Call(n.peers[0].endpoint, p.contact, &message.RelayRequest{}, rpc.CallOptions{}, func(r *message.RelayReply, _ error) { reply = r })
		n.RunFor(time.Second)
		require.False(t, reply.Accepted, natType)

		n.peers[0].host.Suspend()
		n.peers[1].host.Suspend()
		require.Equal(t, natType != link.PortRestricted, n.pingFromNewClient(p), "%s without relays", natType)
		require.False(t, n.waitUntilReachable(p, 20*time.Minute), natType)
		n.peers[0].host.Resume()
		n.RunFor(time.Minute)
		require.True(t, n.pingFromNewClient(p), natType)
	}
}

func TestBootstrapEntryDeclaresAnAddress(t *testing.T) {
	for name, hasID := range map[string]bool{"observed address": false, "forwarded port of an entry with the ID": true} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 1, 1)
			p := n.addPeer(link.Public)
			entry := ring.Contact{Address: p.link.Address()}
			if hasID {
				entry = ring.Contact{ID: p.contact.ID, Address: netip.AddrPortFrom(entry.Address.Addr(), 9)}
			}
			p.options.ListBootstrapPeers = func() []ring.Contact { return []ring.Contact{n.seedPeers[0], entry} }
			require.True(t, n.waitUntilReachable(p, time.Second))
			require.Equal(t, entry.Address, p.contact.Address)

			p.link.SetConditions(link.Conditions{AddressChanges: 1})
			n.RunFor(time.Minute)
			require.False(t, p.contact.IsReachable(), "the entry names another address")
		})
	}
}

func TestConfirmationEndsWithItsAddress(t *testing.T) {
	n := newTestNetwork(t, 1, 30)
	p := n.addPeer(link.FullCone)
	require.True(t, n.waitUntilReachable(p, decisionTimeout))
	confirmed := p.contact.Address
	n.removeDialers(p)
	p.link.SetConditions(link.Conditions{AddressChanges: 1})
	require.True(t, n.RunUntil(time.Minute, func() bool { return p.contact.Address != confirmed }))
	require.False(t, n.waitUntilReachable(p, time.Hour))
	require.Len(t, p.contact.Relays, ring.MaxRelays)
}

func TestConfirmationOutlastsATunnelAndARestart(t *testing.T) {
	n := newTestNetwork(t, 1, 30)
	p, isTunnelled := n.addPeer(link.Public), false
	p.options.CannotAnswerCallers = func() bool { return isTunnelled }
	require.True(t, n.waitUntilReachable(p, decisionTimeout))
	n.removeDialers(p)
	isTunnelled = true
	require.True(t, n.RunUntil(time.Minute, func() bool { return !p.contact.Address.IsValid() }))
	isTunnelled = false
	require.True(t, n.waitUntilReachable(p, 2*keepaliveInterval))

	options := p.options
	options.Evidence = p.evidence
	n.startEndpoint(p)
	p.Monitor = New(p.host, p.endpoint, p.mux, options)
	require.True(t, n.waitUntilReachable(p, time.Second))
}

func TestDialBackNeedsTheNonceOfItsCheck(t *testing.T) {
	n := newTestNetwork(t, 1, 30)
	for _, dialer := range n.peers {
		rpc.Handle(dialer.mux, func(request *rpc.Request, order *message.DialOrder) {
			dialer.endpoint.Send(order.Target.ToContact(), &message.DialBack{Nonce: order.Nonce + 1})
			request.Reply(&message.DialReply{Dialed: true})
		})
	}
	require.False(t, n.waitUntilReachable(n.addPeer(link.Public), time.Minute))
}

func TestDialersAreIndependentHosts(t *testing.T) {
	n := newTestNetwork(t, 1, 1)
	p := n.addPeer(link.Public)
	p.endpoint.Send(n.seedPeers[0], &message.Heartbeat{})
	n.RunFor(time.Second)
	c := &check{Monitor: p.Monitor, seedPeers: n.seedPeers}
	c.evidence.Address = p.link.Address()
	first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	for index, host := range []netip.Addr{n.seedPeers[0].Address.Addr(), p.link.Address().Addr(), first, first, second} {
		c.dialerCandidates = append(c.dialerCandidates, ring.Contact{ID: identity.ID{byte(index)}, Address: netip.AddrPortFrom(host, uint16(1+index))})
	}
	c.selectDialers()
	require.Len(t, c.dialers, 2)
	require.Equal(t, []netip.Addr{first, second}, []netip.Addr{c.dialers[0].Address.Addr(), c.dialers[1].Address.Addr()})
}

// A third of the seed peers have links without delay, as colluders may.
func TestFastRelaysAreNotPreferred(t *testing.T) {
	fastCount, relayCount := 0, 0
	for seed := range uint64(20) {
		n := newTestNetwork(t, seed, 24)
		isFast := map[identity.ID]bool{}
		for index, relay := range n.peers {
			isFast[relay.contact.ID] = index%3 == 0
			relay.endpoint.SetHandler(func(request *rpc.Request) {
				delay := 500 * time.Millisecond
				if isFast[relay.contact.ID] {
					delay = 0
				}
				relay.host.After(delay, func() { relay.mux.Dispatch(request) })
			})
		}
		p := n.addPeer(link.Symmetric)
		n.RunFor(10 * time.Second)
		require.Len(t, p.contact.Relays, ring.MaxRelays)
		for _, relay := range p.contact.Relays {
			relayCount++
			if isFast[relay.ID] {
				fastCount++
			}
		}
	}
	require.Less(t, 2*fastCount, relayCount)
}
