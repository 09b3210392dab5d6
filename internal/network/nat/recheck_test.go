package nat

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/link"
)

func TestRestartedHomePeerOfASmallNetworkDoesNotClaimToBePublic(t *testing.T) {
	n := newTestNetwork(t, 1, 4)
	for range 8 {
		p := n.addPeer(link.PortRestricted)
		n.RunFor(time.Minute)
		n.startEndpoint(p)
		n.startMonitor(p)
		assert.False(t, n.RunUntil(time.Minute, func() bool { return p.contact.IsReachable() }))
		assert.True(t, n.pingFromNewClient(p))
	}
}

func TestPeerNoticesThatItsRouterStartsFiltering(t *testing.T) {
	for suspension, timeout := range map[time.Duration]time.Duration{0: stableCheckInterval * 3 / 2, time.Minute: 30 * time.Second} {
		n := newTestNetwork(t, 1, 30)
		p := n.addPeer(link.Public)
		n.RunFor(time.Minute)
		require.True(t, p.contact.IsReachable())
		p.host.SetReceiver(func(from netip.AddrPort, datagram []byte) {
			if site, _ := link.FindSite(from); isMappingPossible(p.host, p.endpoint.GetLink(n.peers[site.Host].endpoint.Self()).LastSent) {
				p.endpoint.Receive(from, datagram)
			}
		})
		p.host.Suspend()
		n.RunFor(suspension)
		p.host.Resume()
		n.RunFor(timeout)
		assert.Len(t, p.contact.Relays, ring.MaxRelays, "suspension of %s", suspension)
	}
}

func TestPeerPublishesTheGrantedPort(t *testing.T) {
	n := newTestNetwork(t, 1, 30)
	p := n.addPeer(link.Symmetric)
	n.RunFor(time.Minute)
	require.False(t, p.contact.IsReachable())
	p.forwarded = p.link.Address()
	p.SetMappedPort(p.forwarded.Port())
	n.RunFor(decisionTimeout)
	assert.Equal(t, p.forwarded, p.contact.Address)
}

func TestHomePeerWaitsForSeedPeersThatCanRelay(t *testing.T) {
	for seed := range uint64(32) {
		n := newTestNetwork(t, seed, 4)
		helpers, supervisor := n.seedPeers, n.addEndpoint(link.Public)
		n.seedPeers = []ring.Contact{{ID: supervisor.endpoint.Self(), Address: supervisor.link.Address()}}
		p := n.addPeer(link.Symmetric)
		n.RunFor(500 * time.Millisecond)
		n.seedPeers = append(n.seedPeers, helpers...)
		assert.False(t, n.RunUntil(time.Minute, func() bool { return p.contact.IsReachable() }), "seed %d", seed)
	}
}

func TestPublicPeerOfASmallNetworkRecoversFromAStartOnTCP(t *testing.T) {
	n := newTestNetwork(t, 1, 12)
	p := n.addPeer(link.Public)
	p.options.CannotAnswerCallers = func() bool { return !p.isDetermined }
	assert.True(t, n.RunUntil(time.Minute, func() bool { return p.contact.IsReachable() }))
}

func TestPeerWithdrawsAnAddressAtWhichItCannotAnswer(t *testing.T) {
	n := newTestNetwork(t, 1, 30)
	p := n.addPeer(link.FullCone)
	n.RunFor(time.Minute)
	require.True(t, p.contact.IsReachable())
	p.options.CannotAnswerCallers = func() bool { return true }
	n.RunFor(2 * keepaliveInterval)
	assert.Len(t, p.contact.Relays, ring.MaxRelays)
}

func TestDiscoveredBootstrapPeerIsNoDialer(t *testing.T) {
	for seed := range uint64(10) {
		n := newTestNetwork(t, seed, 4)
		p, bootstrap := n.addPeer(link.PortRestricted), n.seedPeers[:2]
		p.options.ListBootstrapPeers = func() []ring.Contact { return bootstrap }
		for _, peer := range bootstrap {
			p.endpoint.Discover(peer.Address, time.Second, func(identity.ID, error) {})
		}
		assert.False(t, n.RunUntil(time.Minute, func() bool { return p.contact.IsReachable() }), "seed %d", seed)
	}
}

func TestSlowNetworkCausesNoMoreDatagramsAndNoNewContact(t *testing.T) {
	for _, natType := range []link.NATType{link.Public, link.PortRestricted} {
		n := newTestNetwork(t, 1, 30)
		p := n.addPeer(natType)
		countDatagrams := func() (datagramCount uint64) {
			for _, peer := range n.peers {
				datagramCount -= peer.endpoint.Stats().TotalSent().Datagrams
			}
			n.RunFor(20 * time.Minute)
			for _, peer := range n.peers {
				datagramCount += peer.endpoint.Stats().TotalSent().Datagrams
			}
			return datagramCount
		}
		n.RunFor(time.Minute)
		idleCount := countDatagrams()
		n.extraDelay, n.extraLossShare = 2*time.Second, 0.3
		slowCount := countDatagrams()
		t.Logf("%s: %d datagrams when calm, %d when slow", natType, idleCount, slowCount)
		assert.Less(t, slowCount, idleCount*5/4, natType)
		n.extraDelay, n.extraLossShare = 0, 0
		n.RunFor(time.Minute)
		assert.Equal(t, 1, p.changeCount, natType)
		assert.True(t, n.pingFromNewClient(p), natType)
	}
}
