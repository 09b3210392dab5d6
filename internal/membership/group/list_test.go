package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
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
