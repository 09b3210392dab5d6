package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

type probeHost struct{ *virtual.Host }

func (h probeHost) Close() { h.Kill() }

// startFirewalledGroup returns a network whose supervisor has probe sockets at its own IP address. The members have declared public
// addresses. While *filteredCount is positive, the firewalls of that many pass only the hosts that they have contacted, with ports mapped by getFlow.
func startFirewalledGroup(t *testing.T, getFlow func(netip.AddrPort) netip.AddrPort) (n *testNetwork, filteredCount *int) {
	n, filteredCount = startNetwork(t, 4, 4, 0), new(0)
	n.SupervisorHost.Kill()
	n.SupervisorHost = n.AddHost("supervisor", n.MakeAddress(0))
	n.SupervisorDisk.SetEnv(n.SupervisorHost)
	supervisorStore, err := store.Open(n.SupervisorDisk)
	require.NoError(t, err)
	address := n.SupervisorHost.Address()
	n.Supervisor, err = coordinator.New(coordinator.Options{
		Env: n.SupervisorHost, Network: n.Parameters, Key: cluster.SupervisorKey, Store: supervisorStore,
		OpenProbeSocket: func(receive func(netip.AddrPort, []byte)) (coordinator.ProbeSocket, error) {
			address = netip.AddrPortFrom(address.Addr(), address.Port()+1)
			host := n.AddHost("probe", address)
			host.SetReceiver(receive)
			return probeHost{host}, nil
		},
	})
	require.NoError(t, err)
	n.SupervisorHost.SetReceiver(n.Supervisor.Receive)
	contacted := map[[2]netip.AddrPort]bool{}
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		contacted[[2]netip.AddrPort{packet.From, getFlow(packet.To)}] = true
		isFiltered := slices.ContainsFunc(n.Peers[:*filteredCount], func(peer *testPeer) bool { return peer.Host.Address() == packet.To })
		if !isFiltered || contacted[[2]netip.AddrPort{packet.To, getFlow(packet.From)}] {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	// Within a lease, each member contacts the supervisor.
	n.RunFor(n.Parameters.Timing.Lease)
	return n, filteredCount
}

func TestHealthShowsThatFirewallsKeepNewClientsOut(t *testing.T) {
	n, filteredCount := startFirewalledGroup(t, func(remote netip.AddrPort) netip.AddrPort { return remote })
	*filteredCount = 1
	require.False(t, n.RunUntil(5*time.Minute, func() bool { return n.getFirstHealth() != coordinator.HealthOK }))

	*filteredCount = 4
	n.RunFor(2 * time.Minute)
	require.Error(t, n.Get(cluster.BuildName(0)).Err)
	require.Equal(t, coordinator.HealthUnavailable, n.getFirstHealth())

	*filteredCount = 0
	n.RunFor(30 * time.Second)
	require.Equal(t, coordinator.HealthOK, n.getFirstHealth())
}

func TestHealthShowsThatFirewallsPassOnlyKnownIPAddresses(t *testing.T) {
	n, filteredCount := startFirewalledGroup(t, func(remote netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(remote.Addr(), 0) })
	*filteredCount = 4
	n.RunFor(2 * time.Minute)
	require.Error(t, n.Get(cluster.BuildName(0)).Err)
	knownbug.ExpectFailure(t, "health hides the outage", func(t require.TestingT) {
		require.NotEqual(t, coordinator.HealthOK, n.getFirstHealth(), "health hides the outage")
	}, func() {
		// The outage ends when the firewalls open.
		*filteredCount = 0
		n.RequireAllSaved()
	})
}
