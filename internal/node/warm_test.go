package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

func (n *testNetwork) startClientOfOverloadedServers() (*node.Node, *overloadedServers) {
	host := n.AddHost("warm", n.makeAddress(10000))
	servers := &overloadedServers{env: host}
	client, err := node.New(node.Options{
		Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{4}), Routes: n.peers[0].Router.Routes(),
		WrapTransport: func(transport rpc.Transport) rpc.Transport { servers.Transport = transport; return servers },
	})
	require.NoError(n.t, err)
	host.SetReceiver(client.Receive)
	return client, servers
}

func TestOverloadedServersCauseNoQuorumRead(t *testing.T) {
	n := startCertifiedNetwork(t)
	client, servers := n.startClientOfOverloadedServers()
	for index, step := range []struct{ delay, busyDuration time.Duration }{{}, {delay: time.Second}, {delay: time.Second / 2, busyDuration: 4 * time.Second}} {
		servers.delay, servers.busyUntil = step.delay, servers.env.Now()+step.busyDuration
		client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{}, func(result lookup.GetResult) { require.NoError(t, result.Err) })
		n.RunFor(lookup.DefaultTimeout)
		require.Equal(t, lookup.CertifiedCounts{Answered: uint64(index + 1)}, client.Client.GetCertifiedCounts(), "step %+v", step)
	}
}

// overloadedServers refuses certified reads until busyUntil, and delays the later ones.
type overloadedServers struct {
	rpc.Transport
	env              env.Env
	delay, busyUntil time.Duration
}

func (s *overloadedServers) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	switch _, isCertified := m.(*message.CertifiedRead); {
	case !isCertified:
		return s.Transport.Call(to, m, options, onReply)
	case s.env.Now() < s.busyUntil:
		return s.env.After(s.delay, func() { onReply(&message.Busy{}, nil) })
	}
	return s.env.After(s.delay, func() { s.Transport.Call(to, m, options, onReply) })
}
