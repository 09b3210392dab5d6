package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

func TestInvitationThatWasNeverSentSkipsNoCandidate(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, disableResizes, disableRotation)
	n.RunFor(time.Minute)
	members, refusedCount := n.listMembers(n.waitUntilHealthy(time.Second)[0]), 0
	n.isCallOverloaded = func(m message.Message) bool {
		_, isInvitation := m.(*message.Invitation)
		if isInvitation {
			refusedCount++
		}
		return isInvitation
	}
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		if statement := findStatement(m, ring.ClaimReport); statement != nil {
			require.Empty(t, statement.Report.FailedCandidates)
		}
		return false
	}
	members[0].Leave()
	crashPeers(members[:1])
	n.RunFor(30 * time.Second)
	require.Positive(t, refusedCount)
	n.isCallOverloaded = nil
	n.waitUntilHealthy(2 * time.Minute)
}
