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
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestDialRequestsOfOneAddressLeaveCallsForOthers(t *testing.T) {
	const identityCount, requestCount = 40, 500
	network := virtual.New(testseed.Get(t, 1))
	// Loopback addresses would count as one source for each port.
	makeAddress := func(index byte) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1 + index}), 4000)
	}
	startEndpoint := func(seed byte, address netip.AddrPort) (*transport.Endpoint, ring.Contact) {
		host, mux := network.AddHost(address.String(), address), new(rpc.Mux)
		endpoint := transport.New(host, identity.NewKey(identity.Seed{seed}), [32]byte{}, transport.Options{UploadLimit: 100_000_000})
		endpoint.SetHandler(mux.Dispatch)
		host.SetReceiver(endpoint.Receive)
		ServeDialBacks(host, endpoint, mux)
		return endpoint, ring.Contact{ID: endpoint.Self(), Address: address}
	}
	server, serverContact := startEndpoint(0, makeAddress(0))
	other, otherContact := startEndpoint(1, makeAddress(1))
	_, dialer := startEndpoint(2, makeAddress(2))
	silent := ring.Member{ID: identity.NewKey(identity.Seed{3}).ID(), Address: makeAddress(3)}
	var flooders []*transport.Endpoint
	for index := range identityCount {
		flooder, _ := startEndpoint(byte(10+index), netip.AddrPortFrom(makeAddress(4).Addr(), uint16(1000+index)))
		flooders = append(flooders, flooder)
	}
	for _, sender := range append(flooders, other) {
		// A one-way message makes the server verify the sender's address.
		sender.Send(serverContact, &message.Heartbeat{})
	}
	network.RunFor(time.Second)
	for _, flooder := range flooders {
		for range requestCount {
			flooder.Call(serverContact, &message.DialRequest{Dialer: silent}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
		}
	}
	network.RunFor(orderTimeout / 2)

	isDialed := false
	rpc.Call(other, serverContact, &message.DialRequest{Dialer: dialer.ToMember()}, rpc.CallOptions{Once: true}, func(reply *message.DialReply, err error) {
		isDialed = err == nil && reply.Dialed
	})
	server.Call(otherContact, &message.Ping{}, rpc.CallOptions{}, func(_ message.Message, err error) { require.NoError(t, err) })
	network.RunFor(time.Second)
	require.True(t, isDialed)
}
