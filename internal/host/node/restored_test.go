package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// backUpPeers returns a function that restores the present files of peers.
func backUpPeers(peers []*testPeer) (restoreFiles func()) {
	var snapshots []store.Snapshot
	for _, peer := range peers {
		snapshots = append(snapshots, peer.Disk.Snapshot())
	}
	return func() {
		for index, peer := range peers {
			peer.Disk.RestoreFiles(snapshots[index])
		}
	}
}

// restartFromCopies restarts peers on copies of their present files.
func (n *testNetwork) restartFromCopies(peers []*testPeer) {
	cluster.CrashPeers(peers)
	backUpPeers(peers)()
	n.RestartPeers(peers)
}

// silenceSources makes silent answer no comparison, as colluders can.
func (n *testNetwork) silenceSources(silent []*testPeer) {
	n.IsCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && slices.ContainsFunc(silent, func(peer *testPeer) bool { return peer.Key.ID() == to.ID })
	}
}

// isSignerOf reports whether update has a statement of p. A distributor also forwards those of other members.
func isSignerOf(p *testPeer, update *message.Update) bool {
	return slices.ContainsFunc(update.Statements, func(statement *ring.Statement) bool {
		return slices.ContainsFunc(p.Groups.Statuses(), func(status group.Status) bool {
			return message.NewTag(status.Config.Hash()) == update.Tag && status.Slot == int(statement.Slot)
		})
	})
}

// startOverlappingGroups returns a network whose lower group is peers 0 to 3, and whose upper group is upperIndexes.
func startOverlappingGroups(t *testing.T, upperIndexes ...int) (*testNetwork, []*ring.Config) {
	n := startNetwork(t, 8, 4, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	for half, indexes := range [][]int{{0, 1, 2, 3}, upperIndexes} {
		n.SendDecision(configs[half], func(next *ring.Config) {
			next.Members = nil
			for _, index := range indexes {
				next.Members = append(next.Members, cluster.ToMembers(n.Peers)[index])
			}
		})
	}
	n.RunFor(time.Minute)
	return n, n.WaitUntilHealthy(time.Second)
}

// moveSlots lets the group of current decide a successor whose first slots belong to peers.
func (n *testNetwork) moveSlots(current *ring.Config, peers []*testPeer) {
	n.SendDecision(current, func(next *ring.Config) {
		next.Members = slices.Concat(cluster.ToMembers(peers), current.Members[len(peers):])
	})
}

// writeWhenWritable waits until the range saves a write, and then writes all records.
func (n *testNetwork) writeWhenWritable(timeout time.Duration) {
	for deadline := n.Now() + timeout; n.Put(cluster.BuildName(0)) != nil; n.RunFor(time.Second) {
		require.Less(n.T, n.Now(), deadline, "the range saves no write")
	}
	n.WriteAll()
}

func TestRestoredMembersFormNoStaleQuorum(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 10, 10, 0)
	n.SupervisorHost.Suspend()
	absent, restored, current := n.Peers[:3], n.Peers[3:7], n.Peers[7:]
	restoreFiles := backUpPeers(restored)
	cluster.CrashPeers(absent)
	n.WriteAll()
	cluster.CrashPeers(n.Peers)
	restoreFiles()
	for range 2 {
		cluster.CrashPeers(n.Peers)
		n.RestartPeers(n.Peers[:7])
		n.RunFor(2 * time.Minute)
		require.ErrorIs(t, n.Get(cluster.BuildName(0)).Err, lookup.ErrUnavailable)
	}
	n.RestartPeers(current)
	n.SupervisorHost.Resume()
	n.waitUntilActive(time.Minute, slices.Concat(absent, current))
	n.RequireAllSaved()
	n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 10 })
	n.RequireAllSaved()

	// They count as sources under their new identities.
	cluster.CrashPeers(n.Peers)
	n.RestartPeers(n.Peers[:7])
	n.RunFor(20 * time.Second)
	n.RequireAllSaved()
}

// This is campaign seed 2299: a member acknowledges a write, is restored, and could catch up before any other holds the write.
func TestWriteSurvivesTheRestoreOfAMemberThatHasAcknowledgedIt(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.SupervisorHost.Kill()
	restored, colluders, honest := n.Peers[:1], n.Peers[1:3], n.Peers[3:5]
	restoreFiles, images := backUpPeers(restored), []store.Snapshot{colluders[0].Disk.Snapshot(), colluders[1].Disk.Snapshot()}
	name, value, receivers := cluster.BuildName(0), strings.Repeat("v", 900), restored
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if len(packet.Payload) < len(value) || slices.ContainsFunc(receivers, func(peer *testPeer) bool { return peer.Host.Address() == packet.To }) {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	isSaved := false
	n.Client.Client.Put(cluster.OwnerKey, record.Record{Name: name, Value: []byte(value)}, lookup.WriteOptions{Timeout: 2 * time.Minute},
		func(_ *record.Record, err error) { isSaved = err == nil })
	require.True(t, n.RunUntil(30*time.Second, func() bool {
		entry, _ := restored[0].Groups.Store().Lookup(cluster.DeriveKey(name))
		return int(entry.Size) > len(value)
	}))
	n.RunFor(time.Second)

	receivers = nil
	cluster.CrashPeers(restored)
	restoreFiles()
	n.RestartPeers(restored)
	n.RunFor(2 * time.Second)
	receivers = slices.Concat(colluders, honest)
	require.True(t, n.RunUntil(time.Minute, func() bool { return isSaved }))

	// The colluders hide the write, while its honest holders are off.
	cluster.CrashPeers(receivers)
	for index, peer := range colluders {
		peer.Disk.Restore(images[index])
	}
	n.RestartPeers(colluders)
	n.RunFor(10 * time.Second)
	require.ErrorIs(t, n.Get(name).Err, lookup.ErrUnavailable)

	receivers, n.Saved[name] = n.Peers, value
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) { n.Deliver(virtual.DefaultDelay, packet) })
	n.RestartPeers(honest)
	n.RunFor(30 * time.Second)
	n.RequireAllSaved()
}

// A colluder shows the ready statements of a successor to one member, and keeps its retirement.
func TestRestoredMemberDoesNotVoteAfterItsRetirement(t *testing.T) {
	n := startNetwork(t, 5, 4, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	old := n.WaitUntilHealthy(time.Second)[0]
	n.SupervisorHost.Kill()
	members := n.ListMembers(old)
	restored, colluder := members[:1], members[1]
	restoreFiles, hasRetired := backUpPeers(restored), false
	n.WithholdReady(func(*testPeer) bool { return true })
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		isRetirement := peer == restored[0] && cluster.FindStatement(m, ring.ClaimRetire) != nil
		hasRetired = hasRetired || isRetirement
		return isRetirement || cluster.CarriesReady(m)
	}
	successors := cluster.ToMembers(slices.Concat(members[:3], n.ListSparePeers(old)))
	next := n.SendDecision(old, func(next *ring.Config) { next.Members = successors })
	n.RunFor(5 * time.Second)
	ready := n.SignAsMembers(next, ring.Claim{Kind: ring.ClaimReady, Subject: next.Hash()})
	colluder.Transport.Send(restored[0].Status().Contact, &message.Update{Tag: message.NewTag(next.Hash()), Statements: ready})
	require.True(t, n.RunUntil(time.Second, func() bool { return hasRetired }))

	cluster.CrashPeers(restored)
	restoreFiles()
	n.RestartPeers(restored)
	require.False(t, n.RunUntil(time.Minute, func() bool {
		membership, answers := restored[0].Groups.SelectMembership(cluster.DeriveKey(cluster.BuildName(0)), old.Ref)
		return answers && membership.Config.Ref == old.Ref
	}), "the member votes in %s, although its retirement can activate %s", old.Ref, next.Ref)
}

func TestRestoredMembersCompleteNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 200, 16, 2, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	configs := n.WaitUntilHealthy(time.Second)
	// These peers keep no route cache, so after a restart only a bootstrap peer leads them to the arbiter.
	n.Parameters.Bootstrap = []ring.Contact{n.ListSparePeers(configs...)[0].Status().Contact}
	members := n.ListMembers(configs[1])
	restored := members[6:8]
	cluster.CrashPeers(members)
	backUpPeers(restored)()
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		require.False(t, slices.Contains(restored, peer) && cluster.FindStatement(m, ring.ClaimPromise) != nil && isSignerOf(peer, m.(*message.Update)))
		return false
	}
	n.RestartPeers(members[6:])
	n.RunFor(time.Minute)
	require.False(t, slices.ContainsFunc(members[8].Groups.Statuses(), func(s group.Status) bool { return s.State == "promised" }), "eight members are no majority")
	n.RestartPeers(members[5:6])
	n.WaitUntilHealthy(3 * time.Minute)
	n.RequireAllSaved()
}

// The network has no spares, and the new identity is on probation.
func TestRestoredPeerTakesAVacantSlotWithinAMinute(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 16, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	restored, survivors := n.Peers[:1], n.Peers[6:]
	restoreFiles := backUpPeers(restored)
	cluster.CrashPeers(n.Peers[:6])
	restoreFiles()
	n.RestartPeers(restored)
	n.RunFor(time.Minute)
	config := n.waitUntilActive(time.Second, survivors)
	require.GreaterOrEqual(t, config.FindSlot(restored[0].Key.ID()), 0, "the slot of the restored peer")
}

func TestRestoredMembersAreReplaced(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct{ peerCount, restoredCount, crashedCount, silentCount int }{
		"no spare peer":     {16, 1, 5, 0},
		"one crash":         {30, 5, 1, 0},
		"one silent source": {30, 5, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, test.peerCount, 16, 0, cluster.DisableResizes)
			n.RunFor(time.Minute)
			members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
			restored := members[:test.restoredCount]
			restoreFiles := backUpPeers(restored)
			n.WriteAll()
			cluster.CrashPeers(members[:test.restoredCount+test.crashedCount])
			restoreFiles()
			n.silenceSources(members[len(members)-test.silentCount:])
			n.RestartPeers(restored)
			if test.peerCount == len(members) {
				// The survivors serve as soon, but the group keeps some vacant slots until the leases of their members have ended.
				n.waitUntilActive(time.Minute, members[test.restoredCount+test.crashedCount:])
				n.ServeFor(time.Second)
				n.RunFor(n.Parameters.Timing.Lease)
			}
			n.WaitUntilHealthy(time.Minute)
			n.ServeFor(time.Second)
		})
	}
}

// restoreForgottenGroup restores two peers from backups that are older than their slots in the upper group, and requires
// that its range is unavailable. It then restarts the members that hold the latest writes. The lower group's list is older by listLag.
func restoreForgottenGroup(t *testing.T, listLag time.Duration) *testNetwork {
	n := startNetwork(t, 24, 7, 1, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	restored := slices.DeleteFunc(n.ListMembers(configs[0]), func(peer *testPeer) bool { return configs[1].FindSlot(peer.Key.ID()) >= 0 })[:2]
	others := n.ListSparePeers(configs[0])[:5]
	absent, current := others[:2], others[2:]
	restoreFiles := backUpPeers(restored)
	upper := n.SendDecision(configs[1], func(next *ring.Config) {
		next.Members, next.ListNumber = cluster.ToMembers(slices.Concat(restored, others)), next.ListNumber+uint64(listLag.Milliseconds())
	})
	if listLag != 0 {
		// It would give the lower group a current list.
		n.SupervisorHost.Kill()
	}
	n.RunFor(6 * time.Minute)
	require.Equal(t, upper.Ref, n.WaitUntilHealthy(time.Second)[1].Ref)

	cluster.CrashPeers(absent)
	n.WriteAll()
	cluster.CrashPeers(slices.Concat(restored, current))
	restoreFiles()
	n.RestartPeers(restored)
	n.RunFor(2 * time.Minute)
	n.RestartPeers(absent)
	n.RunFor(5 * time.Minute)
	for index := range cluster.RecordCount {
		if name := cluster.BuildName(index); upper.Prefix.Contains(cluster.DeriveKey(name)) {
			require.ErrorIs(t, n.Get(name).Err, lookup.ErrUnavailable)
		}
	}
	n.RestartPeers(current)
	return n
}

func TestRestoredPeersDoNotVouchForAGroupThatTheyHaveForgotten(t *testing.T) {
	slowtest.Skip(t)
	n := restoreForgottenGroup(t, 0)
	n.WaitUntilHealthy(3 * time.Minute)
	n.RequireAllSaved()
}

// Without the supervisor, the lower group keeps its old list, and nothing replaces the restored members of the upper one.
func TestRestoredPeersDoNotVouchForAGroupWithAMuchNewerList(t *testing.T) {
	slowtest.Skip(t)
	n := restoreForgottenGroup(t, 10*time.Hour)
	n.RunFor(time.Minute)
	n.RequireAllSaved()
}

// This is campaign seed 7330: all peers run, and restored spare peers take half of the slots, from a list that predates the restore.
func TestRestoredSparePeersCountInTheirFirstGroup(t *testing.T) {
	n := startNetwork(t, 6, 4, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	members, restored := n.ListMembers(config), n.ListSparePeers(config)
	n.SupervisorHost.Kill()
	n.restartFromCopies(restored)
	config = n.SendDecision(config, func(next *ring.Config) { next.Members = cluster.ToMembers(slices.Concat(members[:2], restored)) })
	n.RunFor(20 * time.Second)
	require.Equal(t, config.Ref, n.WaitUntilHealthy(time.Second)[0].Ref)
	n.ServeFor(time.Second)
}

// This is campaign seed 2006: a restored spare peer joins the upper half, which has f faulty members and then merges.
// They take part until the decision, but supply no state.
func TestHalfWithARestoredPeerAndSilentSourcesMerges(t *testing.T) {
	slowtest.Skip(t)
	n, configs := startDisjointGroups(t, 1)
	n.AddPeers(1)
	n.RunFor(10 * time.Second)
	members, restored := n.ListMembers(configs[1]), n.Peers[len(n.Peers)-1:]
	n.restartFromCopies(restored)
	silent := members[:configs[1].FaultLimit()]
	n.silenceSources(silent)
	configs[1] = n.SendDecision(configs[1], func(next *ring.Config) { next.Members = cluster.ToMembers(slices.Concat(members[:6], restored)) })
	n.RunFor(time.Second)
	n.OrderMerges(configs)
	isMerged := func(status group.Status) bool { return status.Config.Origin == ring.OriginMerge }
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return n.HasMembership(isMerged) }))
	cluster.CrashPeers(silent)
	isActiveMerge := func(status group.Status) bool { return isMerged(status) && status.Active }
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return n.HasMembership(isActiveMerge) }), "the merge never becomes active")
	n.RestartPeers(silent)
	n.WaitUntilHealthy(5*time.Minute, cluster.HasGroupCount(1))
	n.RequireAllSaved()
}

// The members move to copies one at a time, and all restart soon after the last has caught up.
func TestCopiesAreOriginalsAfterARestart(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 7, 7, 0)
	for _, peer := range n.Peers[3:] {
		n.restartFromCopies([]*testPeer{peer})
		require.True(t, peer.Status().HasUnreplacedIdentity)
		n.WaitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool {
			return configs[0].FindSlot(peer.Key.ID()) >= 0 && !peer.Status().HasUnreplacedIdentity
		})
	}
	cluster.CrashPeers(n.Peers)
	n.RestartPeers(n.Peers)
	n.WaitUntilHealthy(10 * time.Second)
	n.RequireAllSaved()
}

func TestFormerMembershipIsErasedOnceItsRangeServes(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 8, 7, 0, cluster.DisableResizes)
	restored := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])[0]
	n.restartFromCopies([]*testPeer{restored})
	restored.SetClientOnly(true)
	restoredStore := restored.Groups.Store()
	require.NotEmpty(t, restoredStore.StateNames("former/"))
	n.RunFor(15 * time.Minute)
	require.Empty(t, restoredStore.StateNames("former/"))
	storedCount, _ := restoredStore.Usage(keyspace.Prefix{})
	require.Zero(t, storedCount)
}

func TestCopiesOfAWholeNetworkKeepTheirRecordsAndMemberships(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 4, 4, 0, cluster.DisableResizes)
	n.RunFor(2 * time.Second)
	config, members := n.WaitUntilHealthy(time.Second)[0], cluster.ToMembers(n.Peers)
	// Neither a second copy nor the time under new identities loses anything.
	for range 2 {
		n.restartFromCopies(n.Peers)
		n.RunFor(time.Hour)
		require.ErrorIs(t, n.Get(cluster.BuildName(0)).Err, lookup.ErrUnavailable)
	}
	for index, peer := range n.Peers {
		require.Negative(t, config.FindSlot(peer.Key.ID()))
		stored, err := stored.ListSlots(peer.Groups.Store())
		require.NoError(t, err)
		require.Len(t, stored, 1)
		require.Equal(t, members[index].ID, stored[0].MemberID)
		require.Equal(t, config.Hash(), stored[0].Config.Hash())
		require.True(t, stored[0].IsFormer && stored[0].IsReady)
		require.EqualValues(t, cluster.RecordCount, peer.Status().RecordCount)
	}
}

func TestCopiesOfAnUnavailableGroupDoNotVouchForAnotherGroup(t *testing.T) {
	n, _ := startOverlappingGroups(t, 1, 2, 4, 5)
	n.SupervisorHost.Kill()
	restored := n.Peers[:3]
	restoreFiles := backUpPeers(restored)
	cluster.CrashPeers(n.Peers[4:5])
	n.WriteAll()
	cluster.CrashPeers(n.Peers[:6])
	restoreFiles()
	n.RestartPeers(slices.Concat(restored, n.Peers[4:5]))
	n.RunFor(time.Minute)
	for index := range cluster.RecordCount {
		require.ErrorIs(t, n.Get(cluster.BuildName(index)).Err, lookup.ErrUnavailable)
	}
}
