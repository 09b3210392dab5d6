package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// The learners do not report their copy, so the replacement waits for its timeout, and a list is due meanwhile.
func TestNewListWaitsForTheReplacementsOfTheCurrentOne(t *testing.T) {
	n := startNetwork(t, 24, 16, 0, func(timing *ring.Timing) { timing.ListInterval = 40 * time.Second })
	n.RunFor(time.Minute)
	epoch := n.WaitUntilHealthy(time.Minute)[0].Epoch
	previous := n.WaitUntilHealthy(2*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > epoch })[0]
	n.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && len(peer.Groups.Proofs()) == 0
	}
	// At about the time of that timeout the current list is overdue, and a member may ask for the new one.
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		announcement, isAnnouncement := m.(*message.Announcement)
		return isAnnouncement && announcement.Proof.Config().Ref == previous.Ref
	}
	members := n.ListMembers(previous)
	members[0].Leave()
	members[1].Leave()
	require.True(t, n.RunUntil(2*time.Minute, func() bool { return n.Supervisor.Proofs()[0].Base.Epoch > previous.Epoch }))
	require.Equal(t, previous.ListNumber, n.Supervisor.Proofs()[0].Base.ListNumber)
	n.IsCallDropped = nil
	n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].ListNumber > previous.ListNumber })
}

func TestListRequestGetsOnlyANewerList(t *testing.T) {
	n, members := startGroupOf16(t)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Minute)[0]
	members = slices.DeleteFunc(members, func(peer *testPeer) bool { return config.FindSlot(peer.Transport.Self()) < 0 })
	requestList := func(heldNumber uint64) *ring.CandidateList {
		var reply *message.ListReply
		holder, request := config.Contact(config.FindSlot(members[1].Transport.Self())), &message.ListRequest{Tag: message.NewTag(config.Hash()), HeldNumber: heldNumber}
		rpc.Call(members[0].Transport, holder, request, rpc.CallOptions{}, func(result *message.ListReply, _ error) { reply = result })
		require.True(t, n.RunUntil(5*time.Second, func() bool { return reply != nil }))
		return reply.List
	}
	list := requestList(0)
	require.NotNil(t, list)
	require.Nil(t, requestList(list.Number))
	require.NotNil(t, requestList(list.Number-1))
}
