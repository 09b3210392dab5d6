package daemon

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestSupervisorAddressChangesOnlyIfItDoesNotAnswer(t *testing.T) {
	working, dead := virtual.MakeAddress(1), virtual.MakeAddress(2)
	for _, addresses := range [][]netip.AddrPort{{working, dead}, {dead, working}} {
		n := virtual.New(testseed.Get(t, 1))
		startEndpoint := func(address netip.AddrPort) (*virtual.Host, *transport.Endpoint) {
			host := n.AddHost(address.String(), address)
			endpoint := transport.New(host, identity.GenerateKey(host.Random()), [32]byte{}, transport.Options{})
			host.SetReceiver(endpoint.Receive)
			return host, endpoint
		}
		supervisorHost, supervisor := startEndpoint(working)
		host, peer := startEndpoint(virtual.MakeAddress(3))
		network, moveCount := &ring.Network{Supervisor: ring.Contact{ID: supervisor.Self()}}, 0
		selector := &addressSelector{env: host, transport: peer, network: network, onMoved: func() { moveCount++ }}
		selector.setAddresses(0, addresses)
		// The supervisor has no handler for this request, so each call fails at any address.
		callSupervisor := func() {
			peer.Call(network.Supervisor, &message.RelayRequest{}, rpc.CallOptions{Timeout: time.Second}, func(message.Message, error) {})
		}
		callSupervisor()
		stopCalls := env.Repeat(host, 3*time.Second, callSupervisor)
		n.RunFor(5 * time.Second)
		require.False(t, n.RunUntil(time.Minute, func() bool { return network.Supervisor.Address != working }), "the peer has left the working address")
		require.Equal(t, map[netip.AddrPort]int{working: 1, dead: 2}[addresses[0]], moveCount)

		supervisorHost.Kill()
		n.RunFor(time.Minute)
		stopCalls()
		n.RunFor(10 * time.Second)
		require.Equal(t, working, network.Supervisor.Address, "address after an outage")
		sentCount := peer.Stats().TotalSent().Datagrams
		n.RunFor(time.Minute)
		require.Equal(t, sentCount, peer.Stats().TotalSent().Datagrams, "datagrams without a call")
	}
}
