package registration_test

import (
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/registration"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

var supervisorKey = identity.NewKey(identity.Seed{})

func newNetwork(t *testing.T) (*virtual.Network, *ring.Network) {
	supervisor := ring.Contact{ID: supervisorKey.ID(), Address: virtual.MakeAddress(0)}
	return virtual.New(testseed.Get(t, 1)), &ring.Network{Supervisor: supervisor, GroupSize: 64, Timing: ring.DefaultTiming()}
}

func startSupervisor(t *testing.T, n *virtual.Network, network *ring.Network) (*coordinator.Supervisor, *virtual.Host) {
	host := n.AddHost("supervisor", network.Supervisor.Address)
	s, err := store.Open(store.NewMemoryDisk(host))
	require.NoError(t, err)
	supervisor, err := coordinator.New(coordinator.Options{Env: host, Network: network, Key: supervisorKey, Store: s})
	require.NoError(t, err)
	host.SetReceiver(supervisor.Receive)
	return supervisor, host
}

func startClient(
	n *virtual.Network, network *ring.Network, index int, isDetermined func() bool, adjust ...func(*registration.Options),
) *registration.Client {
	host, key, mux := n.AddHost("peer", virtual.MakeAddress(index)), identity.NewKey(identity.Seed{byte(index)}), new(rpc.Mux)
	endpoint := transport.New(host, key, network.ID, transport.Options{})
	endpoint.SetHandler(mux.Dispatch)
	host.SetReceiver(endpoint.Receive)
	options := registration.Options{
		Contact: func() (ring.Contact, bool) {
			return ring.Contact{ID: key.ID(), Address: host.Address()}, isDetermined()
		},
		Proofs: func() []*ring.Proof { return nil },
	}
	for _, change := range adjust {
		change(&options)
	}
	return registration.New(host, endpoint, mux, network, options)
}

func TestLeaseIsRenewedAndRegainedAfterOutage(t *testing.T) {
	n, network := newNetwork(t)
	var log strings.Builder
	n.SetLogOutput(&log, slog.LevelWarn)
	_, host := startSupervisor(t, n, network)
	client := startClient(n, network, 1, func() bool { return true })
	require.True(t, n.RunUntil(time.Second, client.IsRegistered))
	require.False(t, n.RunUntil(time.Hour, func() bool { return !client.IsRegistered() }))

	host.Kill()
	n.RunFor(time.Hour)
	require.False(t, client.IsRegistered())
	require.ErrorContains(t, client.GetError(), "the supervisor does not answer")
	require.Equal(t, 1, strings.Count(log.String(), "the supervisor does not answer"))
	supervisor, _ := startSupervisor(t, n, network)
	require.True(t, n.RunUntil(network.Timing.Lease/2, client.IsRegistered))

	client.Leave()
	client.Refresh()
	n.RunFor(time.Minute)
	assert.Zero(t, supervisor.Status().PeerCount)
}

func TestNewcomerGetsSeedPeersBeforeItKnowsItsContact(t *testing.T) {
	n, network := newNetwork(t)
	startSupervisor(t, n, network)
	startClient(n, network, 1, func() bool { return true })
	n.RunFor(time.Second)
	isDetermined := false
	newcomer := startClient(n, network, 2, func() bool { return isDetermined })
	n.RunFor(time.Minute)
	require.Len(t, newcomer.SeedPeers(), 1)
	assert.Equal(t, virtual.MakeAddress(1), newcomer.SeedPeers()[0].Address)
	require.False(t, newcomer.IsRegistered())

	isDetermined = true
	newcomer.Refresh()
	assert.True(t, n.RunUntil(time.Second, newcomer.IsRegistered))
}

func TestShortOutageCausesFewRetries(t *testing.T) {
	n, network := newNetwork(t)
	_, host := startSupervisor(t, n, network)
	client := startClient(n, network, 1, func() bool { return true })
	n.RunFor(10 * time.Second)
	datagramCount := 0
	host.SetReceiver(func(netip.AddrPort, []byte) { datagramCount++ })
	require.True(t, n.RunUntil(network.Timing.Lease, func() bool { return datagramCount > 0 }))
	n.RunFor(5 * time.Second)
	datagramCount = 0
	n.RunFor(40 * time.Second)
	require.Zero(t, datagramCount)
	startSupervisor(t, n, network)
	require.False(t, n.RunUntil(time.Hour, func() bool { return !client.IsRegistered() }))
}

// The next retry could come after the loader's wait for missing members.
func TestOnlyASealedMemberRetriesAtOnceAfterAnUpdate(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		n, network := newNetwork(t)
		client := startClient(n, network, 1, func() bool { return true }, func(options *registration.Options) {
			options.HasSealedSlots = func() bool { return isSealed }
		})
		n.RunFor(time.Hour)
		startSupervisor(t, n, network)
		client.ApplyUpdate()
		require.Equal(t, isSealed, n.RunUntil(time.Second, client.IsRegistered))
	}
}

func TestOverloadedSupervisorServesKnownPeersFirst(t *testing.T) {
	n, network := newNetwork(t)
	_, host := startSupervisor(t, n, network)
	known := startClient(n, network, 1, func() bool { return true })
	n.RunFor(time.Second)
	host.SetReceiveDelay(500 * time.Millisecond)
	unknown := startClient(n, network, 2, func() bool { return true })
	require.False(t, n.RunUntil(time.Hour, func() bool { return !known.IsRegistered() || unknown.IsRegistered() }))
	host.SetReceiveDelay(0)
	require.True(t, n.RunUntil(network.Timing.Lease, unknown.IsRegistered))
}
