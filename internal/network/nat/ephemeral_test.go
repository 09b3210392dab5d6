package nat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/link"
)

func (p *testPeer) pingWithEphemeralKey(to ring.Contact) {
	p.endpoint.Call(to, &message.Ping{}, rpc.CallOptions{UsesEphemeralKey: true}, func(message.Message, error) {})
}

func TestMappingsOfTheEphemeralKeyOfThePreviousRunAreNotEvidence(t *testing.T) {
	n := newTestNetwork(t, 1, 24)
	p := n.addEndpoint(link.PortRestricted)
	for _, seedPeer := range n.seedPeers {
		p.pingWithEphemeralKey(seedPeer)
	}
	n.RunFor(time.Second)
	n.startEndpoint(p)
	n.startMonitor(p)
	require.False(t, n.RunUntil(20*time.Second, func() bool { return p.contact.IsReachable() }))
}

// The peer has sent to another key at each dialer's address, such as the ephemeral one of a previous run.
func TestMappingsToOtherKeysOfDialersAreNotEvidence(t *testing.T) {
	n := newTestNetwork(t, 1, 24)
	p := n.addEndpoint(link.PortRestricted)
	otherID := n.addEndpoint(link.Public).endpoint.Self()
	for _, seedPeer := range n.seedPeers {
		p.endpoint.Send(ring.Contact{ID: otherID, Address: seedPeer.Address}, &message.Heartbeat{})
	}
	n.RunFor(time.Second)
	n.startMonitor(p)
	require.False(t, n.RunUntil(20*time.Second, func() bool { return p.contact.IsReachable() }))
}
