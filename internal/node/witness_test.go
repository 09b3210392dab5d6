package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
)

func TestReadersLeaveTheWitnessesOfAFailedRange(t *testing.T) {
	const clientCount = 8
	n := startNetwork(t, 56, 7, 1, disableResizes, func(timing *ring.Timing) { timing.CertificateLifetime = certificateLifetime })
	configs := n.waitUntilHealthy(time.Minute)
	if !configs[0].Prefix.Contains(deriveKey(buildName(0))) {
		configs[0], configs[1] = configs[1], configs[0]
	}
	routes, clients := n.client.Router.Routes(), make([]*node.Node, 2*clientCount)
	for index := range clients {
		host := n.AddHost("reader", n.makeAddress(10001+index))
		client, err := node.New(node.Options{Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{5, byte(index)}), Routes: routes})
		require.NoError(t, err)
		host.SetReceiver(client.Receive)
		// The other clients have no time bounds when the range fails.
		if clients[index], n.client = client, client; index < clientCount {
			n.requireReadPath(lookup.CertifiedCounts{Answered: 1}, lookup.GetOptions{})
		}
	}
	// listMembers puts the peers with one slot first, so the key's range keeps its quorum.
	crashPeers(n.listMembers(configs[1])[:5])
	for _, n.client = range clients {
		n.readWithCounts(buildName(0), lookup.GetOptions{})
		n.RunFor(time.Second)
		n.requireReadPath(lookup.CertifiedCounts{Answered: 1}, lookup.GetOptions{})
	}
}
