package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// limitMergeSources lets the merges of member complete only with sources, and with no frozen predecessor.
func (n *testNetwork) limitMergeSources(member *testPeer, sources []*testPeer) {
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		_, isDigest := m.(*message.FrozenDigest)
		return isDigest
	}
	n.isCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
		// A copy asks for parts of the range, and a merge for the whole.
		request, isSummary := m.(*message.SummaryRequest)
		if peer != member || !isSummary || request.Prefix.Length > 0 {
			return false
		}
		isTakeover := request.Scope.Successor != request.Scope.Source && request.Scope.Successor != [8]byte{}
		return isTakeover || !slices.ContainsFunc(sources, func(source *testPeer) bool { return source.Transport.Self() == to.ID })
	}
}

// In a group of 10, f is 3 and the quorum is 7.
func TestLateMemberVotesOnlyWithEnoughSources(t *testing.T) {
	for name, test := range map[string]struct {
		sourceCount                  int
		isRestarted, isExpectedReady bool
	}{
		"f sources":                      {3, false, false},
		"f+1 sources":                    {4, false, true},
		"restart and less than a quorum": {6, true, false},
		"restart and a quorum":           {7, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 16, 10, 0)
			n.RunFor(time.Minute)
			previous := n.waitUntilHealthy(time.Second)[0]
			members := n.listMembers(previous)
			late := members[1]
			n.limitMergeSources(late, members[2:2+test.sourceCount])
			members[0].Leave()
			require.True(t, n.RunUntil(time.Minute, func() bool { return len(late.Groups.Statuses()) == 2 }))
			if test.isRestarted {
				crashPeers(members[1:2])
				n.restartPeers(members[1:2])
			}
			n.RunFor(20 * time.Second)
			statuses := late.Groups.Statuses()
			current := statuses[len(statuses)-1]
			require.Equal(t, previous.Epoch+1, current.Config.Epoch)
			require.Equal(t, test.isExpectedReady, current.Ready)
		})
	}
}

func TestMemberThatPushedItsDigestIsFrozenAfterACrash(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members, hasPushed := n.listMembers(n.waitUntilHealthy(time.Second)[0]), false
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		_, isDigest := m.(*message.FrozenDigest)
		hasPushed = hasPushed || isDigest && peer == members[1]
		return false
	}
	members[0].Leave()
	require.True(t, n.RunUntil(time.Minute, func() bool { return hasPushed }))
	crashPeers(members[1:2])
	n.restartPeers(members[1:2])
	require.True(t, slices.ContainsFunc(members[1].Groups.Statuses(), func(status group.Status) bool { return status.Frozen }))
}
