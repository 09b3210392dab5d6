package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/storage/checkpoint"
	"pollen.example/pollen/internal/testnet/cluster"
)

// listMembersForLateTakeover orders the members of config so that the second one is no collector of
// the checkpoint when the first one leaves.
func (n *testNetwork) listMembersForLateTakeover(config *ring.Config) []*testPeer {
	members, ranking := n.ListMembers(config), checkpoint.RankMembers(config, &ring.Config{Members: config.Members[1:]})
	slices.SortFunc(members, func(a, b *testPeer) int { return config.FindSlot(a.Key.ID()) - config.FindSlot(b.Key.ID()) })
	slot := ranking[len(ranking)-2]
	members[1], members[slot] = members[slot], members[1]
	return members
}

// limitMergeSources keeps checkpoints from member, and lets its merges complete only with sources.
func (n *testNetwork) limitMergeSources(member *testPeer, sources []*testPeer) {
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isCheckpoint := m.(*message.Checkpoint)
		return isCheckpoint
	}
	n.IsCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
		if _, isPoll := m.(*message.CheckpointRequest); isPoll {
			return peer == member
		}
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
			previous := n.WaitUntilHealthy(time.Second)[0]
			members := n.listMembersForLateTakeover(previous)
			late := members[1]
			n.limitMergeSources(late, members[2:2+test.sourceCount])
			members[0].Leave()
			require.True(t, n.RunUntil(time.Minute, func() bool { return len(late.Groups.Statuses()) == 2 }))
			if test.isRestarted {
				cluster.CrashPeers(members[1:2])
				n.RestartPeers(members[1:2])
			}
			n.RunFor(20 * time.Second)
			statuses := late.Groups.Statuses()
			current := statuses[len(statuses)-1]
			require.Equal(t, previous.Epoch+1, current.Config.Epoch)
			require.Equal(t, test.isExpectedReady, current.Ready)
		})
	}
}

// delayTakeovers delays the takeover of late by 9 s, and all others by 8 s.
func (n *testNetwork) delayTakeovers(late *testPeer) {
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isCheckpoint := m.(*message.Checkpoint)
		return isCheckpoint
	}
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		_, isPoll := m.(*message.CheckpointRequest)
		request, isSummary := m.(*message.SummaryRequest)
		switch {
		case !isPoll && (!isSummary || request.Prefix.Length > 0):
			return 0
		case peer == late:
			return 9 * time.Second
		}
		return 8 * time.Second
	}
}

func TestMembersRetireOnlyAfterTheTakeoversThatCloselyFollowTheQuorum(t *testing.T) {
	n := startNetwork(t, 20, 16, 0, cluster.DisableRotation)
	n.RunFor(time.Minute)
	previous := n.WaitUntilHealthy(time.Second)[0]
	members := n.listMembersForLateTakeover(previous)
	late := members[1]
	n.delayTakeovers(late)
	members[0].Leave()
	require.True(t, n.RunUntil(time.Minute, func() bool { return n.HasMembership(func(status group.Status) bool { return status.Retired }) }))
	require.True(t, slices.ContainsFunc(late.Groups.Statuses(), func(status group.Status) bool { return status.Config.Epoch > previous.Epoch && status.Ready }))
}

func TestMembersRetireAtOnceIfTheirQuorumIsAtRisk(t *testing.T) {
	n := startNetwork(t, 20, 16, 0, cluster.DisableRotation)
	n.RunFor(time.Minute)
	previous := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(previous)
	n.delayTakeovers(nil)
	for _, member := range members[:4] {
		member.Leave()
	}
	require.True(t, n.RunUntil(time.Minute, func() bool {
		readyCount := 0
		for _, member := range members[4:] {
			if slices.ContainsFunc(member.Groups.Statuses(), func(status group.Status) bool { return status.Config.Epoch > previous.Epoch && status.Ready }) {
				readyCount++
			}
		}
		return readyCount >= previous.Quorum()
	}))
	require.True(t, n.RunUntil(time.Second, func() bool { return n.HasMembership(func(status group.Status) bool { return status.Retired }) }))
}

func TestMemberThatSignedARootIsFrozenAfterACrash(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	members, hasSigned := n.ListMembers(n.WaitUntilHealthy(time.Second)[0]), false
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		_, isSignature := m.(*message.CheckpointSignature)
		hasSigned = hasSigned || isSignature && peer == members[1]
		return false
	}
	members[0].Leave()
	require.True(t, n.RunUntil(time.Minute, func() bool { return hasSigned }))
	cluster.CrashPeers(members[1:2])
	n.RestartPeers(members[1:2])
	require.True(t, slices.ContainsFunc(members[1].Groups.Statuses(), func(status group.Status) bool { return status.Frozen }))
}

// The checkpoint is signed before the writes, so only their joint acknowledgements carry them over.
func TestWritesAreSavedDuringAHandoff(t *testing.T) {
	n := startNetwork(t, 16, 10, 0)
	n.RunFor(time.Minute)
	previous := n.WaitUntilHealthy(time.Second)[0]
	members, isReady := n.ListMembers(previous), false
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		update, isUpdate := m.(*message.Update)
		hasReady := isUpdate && slices.ContainsFunc(update.Statements, func(s *ring.Statement) bool { return s.Kind == ring.ClaimReady })
		isReady = isReady || hasReady
		return hasReady
	}
	n.IsCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		_, isPull := m.(*message.Pull)
		return isPull
	}
	members[0].Leave()
	require.True(t, n.RunUntil(time.Minute, func() bool { return isReady }))
	n.RunFor(time.Second)
	n.WriteAll()
	require.True(t, members[1].Groups.Statuses()[0].IsJoint)
	n.RequireAllSaved()

	n.IsWithheld, n.IsCallDropped = nil, nil
	n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > previous.Epoch })
	n.RequireAllSaved()
}
