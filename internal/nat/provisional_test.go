package nat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

func passServerHosts(packet virtual.Packet, _ bool) bool {
	return packet.From.Addr() == virtual.MakeAddress(0).Addr() || packet.From.Addr() == virtual.MakeAddress(1).Addr()
}

// setRelayReply makes the servers answer each RelayRequest with reply and the observed address.
func (n *firewallNetwork) setRelayReply(reply message.RelayReply) {
	for _, server := range n.servers {
		rpc.Handle(server.mux, func(request *rpc.Request, _ *message.RelayRequest) {
			reply.Observed = request.Address
			request.Reply(&reply)
		})
	}
}

func (n *firewallNetwork) losesAddress(timeout time.Duration) bool {
	return n.RunUntil(timeout, func() bool { return !n.subject.contact.IsReachable() })
}

func TestKnownBugServerWaitsForMinutesAfterItsRelaysHaveLeft(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true}, passAll)
	n.refuseRelaying()
	isReachable := n.becomesReachable(time.Minute)
	knownbug.ExpectFailure(t, "no address", func(t require.TestingT) {
		require.True(t, isReachable, "no address")
	}, func() {
		require.True(t, n.becomesReachable(2*maxRelayOutage))
		require.False(t, n.losesAddress(time.Hour))
	})
}

// The peer sees the same as the server of the previous test.
func TestKnownBugFirewalledPeerClaimsItsAddressInALongOutageOfAllRelays(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true}, passServerHosts)
	require.False(t, n.becomesReachable(time.Hour))
	n.refuseRelaying()
	isReachable := n.becomesReachable(10 * time.Minute)
	knownbug.ExpectFailure(t, "false claim", func(t require.TestingT) {
		require.False(t, isReachable, "false claim")
	}, func() {
		n.setRelayReply(message.RelayReply{Accepted: true})
		require.True(t, n.losesAddress(2*maxOfflineInterval))
	})
}

func TestProvisionalClaimEndsWhenARelayReturns(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true}, passServerHosts)
	for range 2 {
		require.False(t, n.becomesReachable(time.Hour))
		n.refuseRelaying()
		require.True(t, n.becomesReachable(10*time.Minute))
		n.RunFor(time.Hour)
		n.setRelayReply(message.RelayReply{Accepted: true})
		require.True(t, n.losesAddress(2*maxOfflineInterval))
		require.Len(t, n.subject.contact.Relays, 2)
	}
}

func TestProvisionalClaimEndsWhenAFormerRelayReturnsThatIsNoSeedPeer(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true}, passServerHosts)
	require.False(t, n.becomesReachable(time.Minute))
	n.servers[1].host.Suspend()
	n.refuseRelaying()
	require.True(t, n.becomesReachable(10*time.Minute))
	n.subject.options.FindSeedPeers = func(int) []ring.Contact { return nil }
	n.RunFor(time.Minute)
	rpc.Handle(n.servers[1].mux, n.servers[1].handleRelayRequest)
	n.servers[1].host.Resume()
	require.True(t, n.losesAddress(2*maxOfflineInterval))
}

func TestProvisionalRelaysEndNoProvisionalClaim(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true, WasProvisional: true}, passAll)
	n.setRelayReply(message.RelayReply{Accepted: true, IsProvisional: true})
	require.True(t, n.becomesReachable(2*decisionTimeout))
	require.False(t, n.losesAddress(time.Hour))
	n.isPassing = passContacted
	require.True(t, n.losesAddress(2*maxOfflineInterval))
	require.Len(t, n.subject.contact.Relays, 2)
}

func TestProvisionalClaimOutlastsObserversThatDoNotDial(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true}, passAll)
	n.refuseRelaying()
	require.True(t, n.becomesReachable(2*maxRelayOutage))
	n.HasNewPorts = false
	require.False(t, n.losesAddress(time.Hour))
	require.True(t, n.subject.IsProvisional())
}

func TestPeerMakesNoProvisionalClaimBehindAPortFilterOrBesideFullRelays(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true}, passContacted)
	n.refuseRelaying()
	require.False(t, n.becomesReachable(time.Hour))

	n = startFirewallNetwork(t, Options{WasRelayed: true}, passServerHosts)
	n.setRelayReply(message.RelayReply{IsFull: true})
	require.False(t, n.becomesReachable(time.Hour))
}

// An address-restricted NAT passes all ports of both servers, and is common among home peers.
func TestPeerMakesNoProvisionalClaimOfATranslatedAddress(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true, IsLocalAddress: isNeverLocal}, passServerHosts)
	n.refuseRelaying()
	require.False(t, n.becomesReachable(time.Hour))
}

func TestKnownBugServerBehindAOneToOneNATClaimsNoAddressAfterItsRelaysHaveLeft(t *testing.T) {
	n := startFirewallNetwork(t, Options{WasRelayed: true, IsLocalAddress: isNeverLocal}, passAll)
	n.refuseRelaying()
	isReachable := n.becomesReachable(time.Hour)
	require.Empty(t, n.subject.contact.Relays)
	knownbug.ExpectFailure(t, "no address", func(t require.TestingT) {
		require.True(t, isReachable, "no address")
	}, func() {
		n.setRelayReply(message.RelayReply{Accepted: true})
		require.True(t, n.RunUntil(2*maxOfflineInterval, func() bool { return len(n.subject.contact.Relays) > 0 }))
	})
}

// The peer sees the same as a new public peer.
func TestKnownBugNewPeerClaimsItsAddressBehindAFirewallThatFiltersByHost(t *testing.T) {
	n := startFirewallNetwork(t, Options{}, passServerHosts)
	n.RunFor(time.Hour)
	require.True(t, n.subject.determined)
	knownbug.ExpectFailure(t, "false claim", func(t require.TestingT) {
		require.False(t, n.subject.contact.IsReachable(), "false claim")
	}, func() {
		// The claim is stable, so it costs no epochs.
		require.False(t, n.losesAddress(time.Hour))
	})
}
