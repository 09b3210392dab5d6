package coordinator

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/virtual"
)

// challengedPeer answers a challenge with the token that it gets at address.
type challengedPeer struct {
	rpc.Transport
	sampler *sampler
	address netip.AddrPort
}

func (p challengedPeer) Call(to ring.Contact, _ message.Message, _ rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	p.sampler.handleTokenRequest(&rpc.Request{From: to.ID, Address: p.address, Reply: func(reply message.Message) {
		onReply(&message.ChallengeReply{Token: reply.(*message.ChallengeToken).Token}, nil)
	}}, nil)
	return nil
}

func TestChallengeTokenGoesOnlyToTheRegisteredAddress(t *testing.T) {
	_, s := startLargeRing(t, 0)
	entry, relayed := s.registry.Find(s.groups[0].config().Members[0].ID), netip.AddrPort{}
	var results []error
	for _, address := range []netip.AddrPort{entry.Source, virtual.MakeAddress(1000), relayed} {
		s.sampler.transport = challengedPeer{sampler: s.sampler, address: address}
		s.sampler.probeEntry(entry, func(err error) { results = append(results, err) })
	}
	require.Equal(t, []error{nil, errOtherAddress, errOtherAddress}, results)
	require.Empty(t, s.sampler.tokens)
}

func TestPongFromAnotherAddressProvesNoRegisteredOne(t *testing.T) {
	clock, s := startLargeRing(t, 0)
	key, registered, further := identity.NewKey(identity.Seed{2}), virtual.MakeAddress(1000), virtual.MakeAddress(1001)
	host := clock.AddHost("peer", further)
	host.SetReceiver(transport.New(host, key, s.network.ID, transport.Options{}).Receive)
	contact := ring.Contact{ID: key.ID(), Address: registered, Relays: []ring.Contact{{ID: key.ID(), Address: further}}}
	entry, err := s.registry.Register(contact, registered, s.env.Now())
	require.NoError(t, err)
	var results []error
	for _, address := range []netip.AddrPort{further, registered} {
		host.SetAddress(address)
		s.sampler.probeEntry(entry, func(err error) { results = append(results, err) })
		clock.RunFor(2 * challengeTimeout)
	}
	require.Equal(t, []error{rpc.ErrTimeout, nil}, results)
}
