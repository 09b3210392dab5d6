package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// lateResolver fails once, and then returns hosts.
type lateResolver struct {
	hosts     netfile.Hosts
	hasFailed bool
}

func (r *lateResolver) ResolveHosts(context.Context) (netfile.Hosts, error) {
	if !r.hasFailed {
		r.hasFailed = true
		return netfile.Hosts{}, errors.New("network is down")
	}
	return r.hosts, nil
}

func (r *lateResolver) FindNamedPort(identity.ID) uint16 { return 1 }

// changingResolver answers with the supervisor's address in current.
type changingResolver struct {
	current atomic.Pointer[netip.AddrPort]
}

func (r *changingResolver) ResolveHosts(context.Context) (netfile.Hosts, error) {
	return netfile.Hosts{Supervisor: []netip.AddrPort{*r.current.Load()}}, nil
}

func (r *changingResolver) FindNamedPort(identity.ID) uint16 { return 1 }

// startUnaddressedSupervisor returns a network that lacks the address of its running supervisor.
func startUnaddressedSupervisor(t *testing.T, timing ring.Timing) (*ring.Network, *Supervisor) {
	key, directory := keyfile.Generate(), t.TempDir()
	network := &ring.Network{Supervisor: ring.Contact{ID: key.ID()}, GroupSize: 4, GenesisPeers: 4, Timing: timing}
	require.NoError(t, InitNetwork(directory, network.ID, key))
	supervisor, err := StartSupervisor(SupervisorOptions{Network: network, DataDirectory: directory, ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	t.Cleanup(func() { _ = supervisor.Close() })
	return network, supervisor
}

// With production timing, the next regular resolution is minutes away.
func TestPeerRecoversFromAWrongFirstAnswer(t *testing.T) {
	slowtest.Skip(t)
	portal, portalAddress, err := listenUDP("127.0.0.1:0")
	require.NoError(t, err)
	defer portal.Close()
	network, supervisor := startUnaddressedSupervisor(t, ring.DefaultTiming())

	resolver, misresolved := new(changingResolver), *network
	misresolved.Supervisor.Address = portalAddress.(*net.UDPAddr).AddrPort()
	resolver.current.Store(new(misresolved.Supervisor.Address))
	peer, err := Start(Options{Network: &misresolved, Resolver: resolver, DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer peer.Close()
	require.True(t, peer.address.Addr().IsUnspecified(), "a name that resolves to loopback must not select the socket")
	time.Sleep(2 * time.Second)
	resolver.current.Store(&supervisor.address)
	require.Eventually(t, func() (isWorking bool) {
		peer.Do(func(n *node.Node) { isWorking = n.Status().Registered && n.Status().Contact.IsReachable() })
		return isWorking
	}, 30*time.Second, 10*time.Millisecond)
}

func TestPeerThatStartsBeforeDNSFindsTheWorkingAddress(t *testing.T) {
	slowtest.Skip(t)
	silent, silentAddress, err := listenUDP("127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	network, supervisor := startUnaddressedSupervisor(t, netfile.LocalTiming())

	bootstrap := ring.Contact{ID: keyfile.Generate().ID(), Address: silentAddress.(*net.UDPAddr).AddrPort()}
	resolver := &lateResolver{hosts: netfile.Hosts{Supervisor: []netip.AddrPort{bootstrap.Address, supervisor.address}, Bootstrap: []ring.Contact{bootstrap}}}
	peer, err := Start(Options{Network: network, Resolver: resolver, DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	defer peer.Close()
	require.Eventually(t, func() (isKnown bool) {
		peer.Do(func(n *node.Node) {
			isKnown = len(n.Router.SampleContacts(1)) > 0 || n.Transport.GetLink(bootstrap.ID).LastSent > 0
		})
		return isKnown
	}, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() (isRegistered bool) {
		peer.Do(func(n *node.Node) { isRegistered = n.Status().Registered })
		return isRegistered
	}, time.Minute, 10*time.Millisecond)
	require.False(t, network.Supervisor.IsReachable(), "the caller's network is not modified")
}

func TestClientWithASavedUpdateFallsBackToTheShippedHosts(t *testing.T) {
	slowtest.Skip(t)
	unreachable, unreachableAddress, err := listenUDP("127.0.0.1:0")
	require.NoError(t, err)
	defer unreachable.Close()
	shipped, shippedAddress, err := listenUDP("127.0.0.1:0")
	require.NoError(t, err)
	defer shipped.Close()
	rootKey, directory := keyfile.Generate(), t.TempDir()
	bootstrap := ring.Contact{ID: keyfile.Generate().ID(), Address: shippedAddress.(*net.UDPAddr).AddrPort()}
	network := &ring.Network{
		Supervisor: ring.Contact{ID: keyfile.Generate().ID(), Address: unreachableAddress.(*net.UDPAddr).AddrPort()},
		Bootstrap:  []ring.Contact{bootstrap}, RootKey: rootKey.ID(), GroupSize: 4, Timing: netfile.LocalTiming(),
	}
	update := &ring.NetworkUpdate{
		Revision: 1, RootKey: rootKey.ID(), SupervisorKey: network.Supervisor.ID, SupervisorAddress: unreachableAddress.String(), Bootstrap: []string{unreachableAddress.String()},
	}
	update.Sign(network.ID, rootKey)
	require.NoError(t, newUpdateFile(directory, network, slog.Default()).save(&ring.Network{Update: update}))

	client, err := Start(Options{Network: network, DataDirectory: directory, ClientOnly: true})
	require.NoError(t, err)
	defer client.Close()
	client.Do(func(n *node.Node) { n.Router.Await(keyspace.Key{}, routing.SearchOptions{}, func(*routing.Route) {}) })
	// A search may ask the host by its ID or by its address alone, so only its socket shows every request.
	require.NoError(t, shipped.SetReadDeadline(time.Now().Add(30*time.Second)))
	_, _, err = shipped.ReadFrom(make([]byte, 1500))
	require.NoError(t, err)
}
