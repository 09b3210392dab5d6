package candidates_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/candidates"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// silentTransport records calls to a peer that has failed before, and fails them.
type silentTransport struct {
	rpc.Transport
	env   env.Env
	calls []rpc.CallOptions
}

func (*silentTransport) GetLoadDelay() time.Duration  { return 0 }
func (*silentTransport) GetLink(identity.ID) rpc.Link { return rpc.Link{FailureCount: 1} }

func (s *silentTransport) Call(_ ring.Contact, _ message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	s.calls = append(s.calls, options)
	return s.env.After(options.Timeout, func() { onReply(nil, rpc.ErrTimeout) })
}

func TestInvitationsOfASilentCandidateBackOff(t *testing.T) {
	network, list := virtual.New(1), signList(lowerHalf.Prefix, 5, supervisorKey)
	transport := &silentTransport{env: network.AddHost("member", virtual.MakeAddress(0))}
	invitations := candidates.NewInvitations(candidates.MemberOptions{
		Env: transport.env, Transport: transport, Config: lowerHalf, Timing: timing.NewIntervals(20 * time.Second),
		FindList: func() *ring.CandidateList { return list }, IsBusy: func() bool { return true }, ScheduleTick: func(time.Duration) {},
	})
	for range 120 {
		network.RunFor(time.Second)
		invitations.Update(0, false)
		invitations.Invite(0, false)
	}
	assert.Len(t, transport.calls, 4, "after 0, 15, 45 and 85 s")
	for _, options := range transport.calls {
		assert.True(t, options.Once)
	}
	assert.Equal(t, []uint16{0}, invitations.ListFailed())
}
