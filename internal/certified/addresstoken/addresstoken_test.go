package addresstoken

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

func TestBusySupervisorSignsFewTokensForOneAddressAndAllForOthers(t *testing.T) {
	const requestCount, interval = 5000, time.Millisecond
	n, network, mux := virtual.New(1), new(ring.Network), new(rpc.Mux)
	startEndpoint := func(index int) (*virtual.Host, *identity.Key, *transport.Endpoint) {
		host, key := n.AddHost("", virtual.MakeAddress(index)), identity.NewKey(identity.Seed{byte(index)})
		endpoint := transport.New(host, key, network.ID, transport.Options{UploadLimit: 100_000_000})
		host.SetReceiver(endpoint.Receive)
		return host, key, endpoint
	}
	host, key, supervisor := startEndpoint(0)
	supervisor.SetHandler(mux.Dispatch)
	ServeTokens(mux, network, key, func(identity.ID) bool { return true })
	contact := ring.Contact{ID: key.ID(), Address: host.Address()}
	_, _, flooder := startEndpoint(1)
	_, _, other := startEndpoint(2)
	tokenCounts := map[*transport.Endpoint]int{}
	requestToken := func(from *transport.Endpoint) {
		rpc.Call(from, contact, &message.TokenRequest{}, rpc.CallOptions{Once: true}, func(_ *message.AddressToken, err error) {
			if err == nil {
				tokenCounts[from]++
			}
		})
	}
	// A one-way message makes the supervisor verify its source.
	flooder.Send(contact, &message.Heartbeat{})
	other.Send(contact, &message.Heartbeat{})
	n.RunFor(time.Second)

	host.SetReceiveDelay(200 * time.Millisecond)
	for index := range requestCount {
		if requestToken(flooder); index%1000 == 999 {
			requestToken(other)
		}
		n.RunFor(interval)
	}
	n.RunFor(time.Second)
	require.Equal(t, requestCount/1000, tokenCounts[other])
	require.Positive(t, tokenCounts[flooder])
	require.Less(t, tokenCounts[flooder], requestCount/4, "tokens for the flood")
}
