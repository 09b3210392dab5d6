package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

func TestInvitationThatWasNeverSentSkipsNoCandidate(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	members, refusedCount := n.ListMembers(n.WaitUntilHealthy(time.Second)[0]), 0
	n.IsCallOverloaded = func(m message.Message) bool {
		_, isInvitation := m.(*message.Invitation)
		if isInvitation {
			refusedCount++
		}
		return isInvitation
	}
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		if statement := cluster.FindStatement(m, ring.ClaimReport); statement != nil {
			require.Empty(t, statement.Report.FailedCandidates)
		}
		return false
	}
	members[0].Leave()
	cluster.CrashPeers(members[:1])
	n.RunFor(30 * time.Second)
	require.Positive(t, refusedCount)
	n.IsCallOverloaded = nil
	n.WaitUntilHealthy(2 * time.Minute)
}
