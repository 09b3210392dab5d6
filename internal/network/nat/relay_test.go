package nat

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// countAcceptedClients sends relay requests of identityCount identities from the address of one host.
func countAcceptedClients(relay *testPeer, host, identityCount int, isVerified bool) (acceptedCount int) {
	for index := range identityCount {
		relay.mux.Dispatch(&rpc.Request{
			From: identity.ID{byte(host), byte(index)}, Address: virtual.MakeAddress(host), Verified: isVerified, Message: &message.RelayRequest{},
			Reply: func(reply message.Message) {
				if reply.(*message.RelayReply).Accepted {
					acceptedCount++
				}
			},
		})
	}
	return acceptedCount
}

func TestOneHostCannotKeepOthersFromARelay(t *testing.T) {
	relay := newTestNetwork(t, 1, 1).peers[0]
	assert.Equal(t, maxRelayClients, countAcceptedClients(relay, 1, 200, true), "a carrier-grade NAT uses the free slots")
	for host := 10; host < 110; host++ {
		assert.Equal(t, 1, countAcceptedClients(relay, host, 1, true))
	}
	assert.Equal(t, maxRelayClients-100, countAcceptedClients(relay, 1, 200, true))
	assert.Equal(t, (maxRelayClients-100)/2, countAcceptedClients(relay, 2, 200, true))
}

func TestSpoofedAddressesCannotKeepOthersFromARelay(t *testing.T) {
	relay := newTestNetwork(t, 1, 1).peers[0]
	for host := 10; host < 210; host++ {
		countAcceptedClients(relay, host, 1, false)
	}
	assert.Equal(t, 10, countAcceptedClients(relay, 1, 10, true))
}
