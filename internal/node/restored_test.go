package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
)

// backUpPeers returns a function that restores the present files of peers.
func backUpPeers(peers []*testPeer) (restoreFiles func()) {
	var snapshots []store.Snapshot
	for _, peer := range peers {
		snapshots = append(snapshots, peer.disk.Snapshot())
	}
	return func() {
		for index, peer := range peers {
			peer.disk.RestoreFiles(snapshots[index])
		}
	}
}

func TestRestoredMembersFormNoStaleQuorum(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.supervisorHost.Kill()
	absent, restored, current := n.peers[:3], n.peers[3:7], n.peers[7:]
	restoreFiles := backUpPeers(restored)
	crashPeers(absent)
	n.writeAll()
	crashPeers(n.peers)
	restoreFiles()
	for range 2 {
		crashPeers(n.peers)
		n.restartPeers(n.peers[:7])
		n.RunFor(2 * time.Minute)
		require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)
	}
	n.restartPeers(current)
	n.waitUntilHealthy(time.Minute)
	n.requireAllSaved()

	// Having caught up, they count as sources again.
	n.RunFor(2 * time.Minute)
	crashPeers(n.peers)
	n.restartPeers(n.peers[:7])
	n.RunFor(20 * time.Second)
	n.requireAllSaved()
}

func TestRestoredMembersCompleteNoRecovery(t *testing.T) {
	n := startNetwork(t, 200, 16, 2, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	config := n.waitUntilHealthy(time.Second)[1]
	members := n.listMembers(config)
	crashPeers(members)
	backUpPeers(members[6:8])()
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		if update, isUpdate := m.(*message.Update); isUpdate {
			for _, statement := range update.Statements {
				isOwnPromise := statement.Kind == ring.ClaimPromise && int(statement.Slot) == config.FindSlot(peer.key.ID())
				require.False(t, isOwnPromise && slices.Contains(members[6:8], peer))
			}
		}
		return false
	}
	n.restartPeers(members[6:])
	n.RunFor(time.Minute)
	require.False(t, slices.ContainsFunc(members[8].Groups.Statuses(), func(s group.Status) bool { return s.State == "promised" }), "eight members are no majority")
	n.restartPeers(members[5:6])
	n.waitUntilHealthy(3 * time.Minute)
	n.requireAllSaved()
}

func TestWholeNetworkIsRestoredOnlyByTheOperator(t *testing.T) {
	n := startNetwork(t, 4, 4, 0)
	n.RunFor(time.Second)
	crashPeers(n.peers)
	backUpPeers(n.peers)()
	n.restartPeers(n.peers)
	n.RunFor(20 * time.Minute)
	require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)

	crashPeers(n.peers)
	for _, peer := range n.peers {
		peer.disk.SetEnv(n.supervisorHost)
		stopped, err := store.Open(peer.disk)
		require.NoError(t, err)
		stopped.MarkOriginal()
	}
	n.RunFor(2 * time.Second)
	crashPeers(n.peers)
	n.restartPeers(n.peers)
	n.waitUntilHealthy(time.Minute)
	n.serveFor(time.Second)
}

// The restored members are within the fault limit of 5, so they catch up only from a quorum of others.
func TestRestoredMembersThatCannotCatchUpAreReplaced(t *testing.T) {
	for name, test := range map[string]struct{ peerCount, restoredCount, crashedCount, silentCount int }{
		"no spare peer":     {16, 1, 5, 0},
		"one crash":         {30, 5, 1, 0},
		"one silent source": {30, 5, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, test.peerCount, 16, 0, disableResizes)
			n.RunFor(time.Minute)
			members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
			restored, silent := members[:test.restoredCount], members[len(members)-test.silentCount:]
			restoreFiles := backUpPeers(restored)
			n.writeAll()
			crashPeers(members[:test.restoredCount+test.crashedCount])
			restoreFiles()
			n.isCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
				_, isSummary := m.(*message.SummaryRequest)
				return isSummary && slices.ContainsFunc(silent, func(peer *testPeer) bool { return peer.key.ID() == to.ID })
			}
			n.restartPeers(restored)
			n.waitUntilHealthy(time.Minute)
			n.serveFor(time.Second)
		})
	}
}

// The backups are older than the peers' slots in the upper group, and the peers catch up in the lower group first.
func TestRestoredPeersDoNotVouchForAGroupThatTheyHaveForgotten(t *testing.T) {
	t.Run("current lists", func(t *testing.T) { testForgottenGroup(t, 0) })
	t.Run("lower list ten hours older", func(t *testing.T) { testForgottenGroup(t, 10*time.Hour) })
}

func testForgottenGroup(t *testing.T, listLag time.Duration) {
	n := startNetwork(t, 24, 7, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	isIn := func(config *ring.Config) func(*testPeer) bool {
		return func(peer *testPeer) bool { return config.FindSlot(peer.key.ID()) >= 0 }
	}
	restored := slices.DeleteFunc(n.listMembers(configs[0]), isIn(configs[1]))[:2]
	others := slices.DeleteFunc(slices.Clone(n.peers), isIn(configs[0]))[:5]
	absent, current := others[:2], others[2:]
	restoreFiles := backUpPeers(restored)
	upper := n.sendDecision(configs[1], func(next *ring.Config) {
		next.Members, next.ListNumber = toMembers(slices.Concat(restored, others)), next.ListNumber+uint64(listLag.Milliseconds())
	})
	if listLag != 0 {
		// It would give the lower group a current list.
		n.supervisorHost.Kill()
	}
	n.RunFor(6 * time.Minute)
	require.Equal(t, upper.Ref, n.waitUntilHealthy(time.Second)[1].Ref)

	crashPeers(absent)
	n.writeAll()
	crashPeers(slices.Concat(restored, current))
	restoreFiles()
	n.restartPeers(restored)
	n.RunFor(2 * time.Minute)
	n.restartPeers(absent)
	n.RunFor(5 * time.Minute)
	for index := range recordCount {
		if name := buildName(index); upper.Prefix.Contains(deriveKey(name)) {
			require.ErrorIs(t, n.get(name).Err, lookup.ErrUnavailable)
		}
	}
	for _, peer := range restored {
		require.NotNil(t, peer.Groups.FindConfig(upper.Ref))
		require.True(t, peer.Groups.Store().IsRestored(), "the peer would promise in a recovery")
	}
	n.restartPeers(current)
	n.waitUntilHealthy(3 * time.Minute)
	n.requireAllSaved()
}

func TestRestoredPeerTrustsItsHistoryInAGroupFromALaterList(t *testing.T) {
	n := startNetwork(t, 24, 7, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	restored := slices.DeleteFunc(n.listMembers(configs[0]), func(peer *testPeer) bool { return configs[1].FindSlot(peer.key.ID()) >= 0 })[:1]
	crashPeers(restored)
	backUpPeers(restored)()
	n.restartPeers(restored)
	n.RunFor(3 * time.Minute)
	upper := n.sendDecision(n.waitUntilHealthy(time.Minute)[1], func(next *ring.Config) {
		next.Members = append(slices.Clone(next.Members[1:]), ring.Member{ID: restored[0].key.ID(), Address: restored[0].host.Address()})
		next.ListNumber = uint64(n.supervisorHost.WallTime().UnixMilli())
	})
	require.True(t, n.RunUntil(time.Minute, func() bool { return restored[0].Groups.FindConfig(upper.Ref) != nil }))
	require.False(t, restored[0].Groups.Store().IsRestored())
}

// With f silent sources, the restored peer catches up only if it counts itself.
func TestRestoredPeerThatNeverCaughtUpIsASourceInAGroupFromALaterList(t *testing.T) {
	n := startNetwork(t, 8, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members, restored := n.listMembers(config), n.listSparePeers(config)
	crashPeers(restored)
	backUpPeers(restored)()
	n.restartPeers(restored)
	n.isCallDropped = func(peer *testPeer, to ring.Contact, m message.Message) bool {
		request, isSummary := m.(*message.SummaryRequest)
		return isSummary && peer == restored[0] && request.Scope.Successor == [8]byte{} && (to.ID == members[0].key.ID() || to.ID == members[1].key.ID())
	}
	config = n.sendDecision(config, func(next *ring.Config) { next.Members = toMembers(slices.Concat(members[:6], restored)) })
	n.RunFor(15 * time.Second)
	require.Empty(t, n.listHealthyGroups(), "the list of this configuration predates the restore")

	n.supervisorHost.Kill()
	config = n.sendDecision(config, func(next *ring.Config) { next.ListNumber = uint64(n.WallTime().UnixMilli()) })
	require.Equal(t, config.Ref, n.waitUntilHealthy(10 * time.Second)[0].Ref)
	n.requireAllSaved()
}
