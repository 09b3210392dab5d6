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

func TestFirstLookupDoesNotWaitForALateSurvey(t *testing.T) {
	n := startCertifiedNetwork(t)
	host, sender := n.AddHost("cold", n.makeAddress(10000)), new(testPeer)
	n.isCallDropped = func(from *testPeer, _ ring.Contact, m message.Message) bool {
		_, isClockRequest := m.(*message.ClockRequest)
		return from == sender && isClockRequest
	}
	client, err := node.New(node.Options{
		Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{4}),
		WrapTransport: func(transport rpc.Transport) rpc.Transport { return withholder{transport, n, sender} },
	})
	require.NoError(t, err)
	host.SetReceiver(client.Receive)

	var results []lookup.GetResult
	client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{}, func(result lookup.GetResult) { results = append(results, result) })
	n.RunFor(time.Second)
	require.Len(t, results, 1)
	require.Equal(t, n.saved[buildName(0)], string(results[0].Record.Value))
	n.RunFor(lookup.DefaultTimeout)
	require.Len(t, results, 1, "the losing read delivered a second result")
}

func TestRefusalsDoNotHoldBackTheRacingQuorumRead(t *testing.T) {
	n := startCertifiedNetwork(t)
	host := n.AddHost("cold", n.makeAddress(10000))
	client, err := node.New(node.Options{
		Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{4}), Routes: n.peers[0].Router.Routes(),
		WrapTransport: func(transport rpc.Transport) rpc.Transport { return &refuser{Transport: transport, env: host} },
	})
	require.NoError(t, err)
	host.SetReceiver(client.Receive)

	var result lookup.GetResult
	client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{}, func(received lookup.GetResult) { result = received })
	n.RunFor(time.Second)
	require.NotNil(t, result.Record)
}

// refuser makes the first two servers of certified reads refuse, and the others silent.
type refuser struct {
	rpc.Transport
	env          env.Env
	refusalCount int
}

func (r *refuser) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if _, isCertified := m.(*message.CertifiedRead); !isCertified {
		return r.Transport.Call(to, m, options, onReply)
	}
	if r.refusalCount++; r.refusalCount > 2 {
		return func() {}
	}
	return r.env.After(time.Millisecond, func() { onReply(&message.Busy{}, nil) })
}
