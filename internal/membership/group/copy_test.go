package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

// The dropped calls never time out, so only the timeout of the comparison can replace their sources.
func TestLearnerCopiesAroundSilentMembers(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members, isCopied := n.ListMembers(n.WaitUntilHealthy(time.Second)[0]), false
	n.IsCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && slices.ContainsFunc(members[1:3], func(silent *testPeer) bool { return silent.Transport.Self() == to.ID })
	}
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		status, isStatus := m.(*message.LearnerStatus)
		isCopied = isCopied || isStatus && status.Copied
		return false
	}
	members[0].Leave()
	require.True(t, n.RunUntil(15*time.Second, func() bool { return isCopied }))
}

// A restarted process may have lost acknowledgements, so it gives no partial vote either.
func TestLateMemberStoresWritesWithoutVoting(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members := n.listMembersForLateTakeover(n.WaitUntilHealthy(time.Second)[0])
	late := members[1]
	n.limitMergeSources(late, nil)
	members[0].Leave()
	n.RunFor(20 * time.Second)
	require.True(t, late.VotesPartially())
	cluster.CrashPeers([]*testPeer{late})
	n.StartPeer(late)
	n.RunFor(5 * time.Second)
	require.NoError(t, n.Put("new"))
	n.RunFor(time.Second)
	require.EqualValues(t, cluster.RecordCount+1, late.Status().RecordCount)
	_, isVoting := late.Groups.SelectMembership(cluster.DeriveKey("new"), ring.Ref{})
	require.False(t, isVoting)
}
