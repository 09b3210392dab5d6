package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// SetHandler lets a peer stand in for build 770dcd6. That ignores reservations, answers probes with fewer fields, and
// shrinks no group of a ring that has several.
func (w withholder) SetHandler(handler func(*rpc.Request)) {
	w.Transport.SetHandler(func(request *rpc.Request) {
		if w.peer == nil || !w.peer.isEarlierRelease {
			handler(request)
			return
		}
		switch m := request.Message.(type) {
		case *message.ReservationRequest:
			return
		case *message.Assignment:
			if m.List != nil && m.List.Prefix.Length > 0 && int(m.List.Size) < w.network.parameters.GroupSize {
				m.List = nil
			}
		case *message.VoteProbe:
			sendReply := request.Reply
			request.Reply = func(reply message.Message) {
				probeReply := reply.(*message.VoteProbeReply)
				probeReply.IsFromEarlierRelease = true
				// It waits after no interruption.
				probeReply.CanWrite = probeReply.CanWrite || probeReply.CanRead && request.From != supervisorKey.ID()
				sendReply(reply)
			}
		}
		handler(request)
	})
}

func setEarlierRelease(peers []*testPeer, isEarlierRelease bool) {
	for _, peer := range peers {
		peer.isEarlierRelease = isEarlierRelease
	}
}

func TestKnownBugSupervisorOrdersNothingBesideAnArbiterOfAnEarlierRelease(t *testing.T) {
	n := startNetwork(t, 60, 10, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	setEarlierRelease(n.peers, true)
	for _, config := range configs {
		crashPeers(n.listMembers(config)[:4])
	}
	n.RunFor(5 * time.Minute)
	generation := n.findMaxGeneration()
	knownbug.ExpectFailure(t, "was recovered", func(t require.TestingT) { require.Positive(t, generation, "no group was recovered") })
	require.NoError(t, n.recoverRange(configs[0].Prefix, 0))
	n.waitUntilHealthy(3 * time.Minute)
	n.requireAllSaved()
}

func TestRecoveredArbiterOfAnEarlierReleaseGetsItsCountersignature(t *testing.T) {
	r := startRivalRequests(t)
	member := r.recoverArbiterWithoutReservation()
	setEarlierRelease(r.peers, true)
	r.restartSupervisor()
	require.True(t, r.RunUntil(2*time.Minute, func() bool { return len(member.Groups.Proofs()[0].Steps) == 0 }))
}

// Build 770dcd6 signs only the plan that removes every unfilled slot, so half of the survivors would not sign a larger one.
func TestKnownBugMixedSingleGroupWithoutSparesIsNotRecovered(t *testing.T) {
	n := startNetwork(t, 16, 16, 0, shortenLeases)
	n.RunFor(time.Minute)
	smallestSize := 16
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		request, isRequest := m.(*message.OrderRequest)
		if isRequest {
			smallestSize = min(smallestSize, request.Config.Size())
		}
		return isRequest && request.Config.Size() > 10
	}
	crashPeers(n.peers[:6])
	n.RunFor(5 * time.Minute)
	require.Equal(t, 13, smallestSize, "a short list must not lower the fault limit of a recovery")
	n.expectUnreadable()
	n.isWithheld = nil
	require.Equal(t, 10, n.waitUntilHealthy(5 * time.Minute)[0].Size())
	n.serveFor(time.Second)
}

func TestKnownBugMixedGroupOfALargerRingCannotShrink(t *testing.T) {
	n := startNetwork(t, 16, 16, 1, disableResizes, shortenLeases)
	n.RunFor(time.Minute)
	setEarlierRelease(n.peers[:5], true)
	n.isCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isAnnouncement := m.(*message.Announcement)
		_, isListRequest := m.(*message.ListRequest)
		return peer.isEarlierRelease && (isAnnouncement || isListRequest)
	}
	crashPeers(n.peers[10:])
	n.RunFor(10 * time.Minute)
	n.expectUnreadable()
	setEarlierRelease(n.peers, false)
	crashPeers(n.peers[:5])
	n.restartPeers(n.peers[:5])
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
}
