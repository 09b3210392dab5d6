package voter

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// stubTransport has a fixed queue delay, and counts one-way messages.
type stubTransport struct {
	rpc.Transport
	queueDelay time.Duration
	sendCount  int
}

func (s *stubTransport) GetQueueDelay() time.Duration { return s.queueDelay }

func (s *stubTransport) Send(ring.Contact, message.Message) { s.sendCount++ }

func TestOnlyCongestedMemberShedsOnlyHotKey(t *testing.T) {
	f := newFixture(t)
	stub := &stubTransport{Transport: f.voter.transport}
	f.voter.transport = stub
	hot, cold := &message.Read{}, &message.Read{Key: keyspace.Key{31: 1}}
	for range 1000 {
		require.Equal(t, message.VoteVersion, f.getVote(hot).Status)
	}
	stub.queueDelay = time.Second
	var replies []message.Message
	for range 1000 {
		replies = append(replies, *f.send(hot)...)
	}
	require.Len(t, replies, hintRate.Burst)
	require.IsType(t, &message.KeyHot{}, replies[0])
	require.Equal(t, message.VoteVersion, f.getVote(cold).Status)
	f.RunFor(hotDuration)
	require.Equal(t, message.VoteVersion, f.getVote(hot).Status)
}

func TestMappingsToAggregatorsAreBoundedAndPublic(t *testing.T) {
	f := newFixture(t)
	stub := &stubTransport{Transport: f.voter.transport}
	f.voter.transport = stub
	f.voter.ServeSignedVotes(&f.mux, identity.NewKey(identity.Seed{}))
	for slot := range f.membership.Config.Members {
		f.membership.Config.Members[slot].Address = netip.MustParseAddrPort("192.0.2.1:1")
	}
	for _, address := range []string{"127.0.0.1:1", "10.0.0.1:1", "224.0.0.1:1"} {
		require.Len(t, *f.send(&message.SignRequest{Address: netip.MustParseAddrPort(address)}), 1)
	}
	require.Zero(t, stub.sendCount)
	for range 1000 {
		f.send(&message.SignRequest{Address: netip.MustParseAddrPort("192.0.2.2:1")})
	}
	require.Equal(t, mappingRate.Burst, stub.sendCount)
}
