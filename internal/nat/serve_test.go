package nat

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

func TestDialRequestsOfOneAddressLeaveCallsForOthers(t *testing.T) {
	const identityCount, requestCount = 40, 500
	network := virtual.New(1)
	startEndpoint := func(seed byte, address netip.AddrPort) (*transport.Endpoint, ring.Contact) {
		host, mux := network.AddHost(address.String(), address), new(rpc.Mux)
		endpoint := transport.New(host, identity.NewKey(identity.Seed{seed}), [32]byte{}, transport.Options{UploadLimit: 100_000_000})
		endpoint.SetHandler(mux.Dispatch)
		host.SetReceiver(endpoint.Receive)
		ServeDialBacks(host, endpoint, mux)
		return endpoint, ring.Contact{ID: endpoint.Self(), Address: address}
	}
	verifyAddress := func(from *transport.Endpoint, to ring.Contact) {
		from.Call(to, &message.Ping{}, rpc.CallOptions{}, func(_ message.Message, err error) { require.NoError(t, err) })
		network.RunFor(time.Second)
	}
	server, serverContact := startEndpoint(0, link.Site{Host: 0}.Address(0))
	other, otherContact := startEndpoint(1, link.Site{Host: 1}.Address(0))
	_, dialer := startEndpoint(2, link.Site{Host: 2}.Address(0))
	silent := ring.Member{ID: identity.NewKey(identity.Seed{3}).ID(), Address: link.Site{Host: 3}.Address(0)}
	var flooders []*transport.Endpoint
	for index := range identityCount {
		flooder, _ := startEndpoint(byte(10+index), netip.AddrPortFrom(link.Site{Host: 4}.Address(0).Addr(), uint16(1000+index)))
		flooders = append(flooders, flooder)
	}
	for _, sender := range append(flooders, other) {
		verifyAddress(sender, serverContact)
	}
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
	verifyAddress(server, otherContact)
	require.True(t, isDialed)
}
