package nat

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/link"
)

func TestSustainedTrafficLeavesTheRelayWhereBothNATsAllowIt(t *testing.T) {
	const callCount = 200
	for _, c := range []struct {
		caller, callee link.NATType
		isDirect       bool
	}{
		{link.PortRestricted, link.PortRestricted, true},
		{link.Public, link.PortRestricted, true},
		{link.Public, link.Symmetric, true},
		{link.FullCone, link.Symmetric, true},
		{link.PortRestricted, link.Symmetric, false},
		{link.Symmetric, link.Symmetric, false},
	} {
		t.Run(fmt.Sprint(c.caller, " to ", c.callee), func(t *testing.T) {
			for seed := range uint64(10) {
				n := newTestNetwork(t, seed, 1)
				relay, caller, callee := n.peers[0], n.addEndpoint(c.caller), n.addEndpoint(c.callee)
				contact := ring.Contact{ID: callee.endpoint.Self(), Relays: n.seedPeers}
				// The second round follows a silence in which all mappings expire.
				for range 2 {
					replyCount, before := 0, relay.endpoint.Stats()
					for range callCount {
						callee.endpoint.Send(relay.contact, &message.Heartbeat{})
						n.RunFor(time.Second)
						caller.endpoint.Call(contact, &message.Ping{}, rpc.CallOptions{}, func(_ message.Message, err error) {
							require.NoError(t, err, "seed %d", seed)
							replyCount++
						})
					}
					n.RunFor(2 * time.Minute)
					countSent := func(name string) uint64 {
						return relay.endpoint.Stats().Sent[name].Datagrams - before.Sent[name].Datagrams
					}
					assert.Equal(t, callCount, replyCount, "seed %d", seed)
					assert.Equal(t, c.isDirect, countSent("relay") < callCount/4, "seed %d", seed)
					assert.LessOrEqual(t, countSent("introduction"), uint64(12), "seed %d", seed)
				}
			}
		})
	}
}
