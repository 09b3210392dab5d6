package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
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

// restartFromCopies restarts peers on copies of their present files.
func (n *testNetwork) restartFromCopies(peers []*testPeer) {
	crashPeers(peers)
	backUpPeers(peers)()
	n.restartPeers(peers)
}

// silenceSources makes silent answer no comparison, as colluders can.
func (n *testNetwork) silenceSources(silent []*testPeer) {
	n.isCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && slices.ContainsFunc(silent, func(peer *testPeer) bool { return peer.key.ID() == to.ID })
	}
}

// isSignerOf reports whether update has a statement of p. A distributor also forwards those of other members.
func (p *testPeer) isSignerOf(update *message.Update) bool {
	return slices.ContainsFunc(update.Statements, func(statement *ring.Statement) bool {
		return slices.ContainsFunc(p.Groups.Statuses(), func(status group.Status) bool {
			return message.NewTag(status.Config.Hash()) == update.Tag && status.Slot == int(statement.Slot)
		})
	})
}

// startOverlappingGroups returns a network whose lower group is peers 0 to 3, and whose upper group is upperIndexes.
func startOverlappingGroups(t *testing.T, upperIndexes ...int) (*testNetwork, []*ring.Config) {
	n := startNetwork(t, 8, 4, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	for half, indexes := range [][]int{{0, 1, 2, 3}, upperIndexes} {
		n.sendDecision(configs[half], func(next *ring.Config) {
			next.Members = nil
			for _, index := range indexes {
				next.Members = append(next.Members, toMembers(n.peers)[index])
			}
		})
	}
	n.RunFor(time.Minute)
	return n, n.waitUntilHealthy(time.Second)
}

// moveSlots lets the group of current decide a successor whose first slots belong to peers.
func (n *testNetwork) moveSlots(current *ring.Config, peers []*testPeer) *ring.Config {
	return n.sendDecision(current, func(next *ring.Config) { next.Members = slices.Concat(toMembers(peers), current.Members[len(peers):]) })
}

// writeWhenWritable waits until the range saves a write, and then writes all records.
func (n *testNetwork) writeWhenWritable(timeout time.Duration) {
	for deadline := n.Now() + timeout; n.put(buildName(0)) != nil; n.RunFor(time.Second) {
		require.Less(n.t, n.Now(), deadline, "the range saves no write")
	}
	n.writeAll()
}

func TestRestoredMembersFormNoStaleQuorum(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.supervisorHost.Suspend()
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
	n.supervisorHost.Resume()
	n.waitUntilActive(time.Minute, slices.Concat(absent, current))
	n.requireAllSaved()
	n.waitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 10 })
	n.requireAllSaved()

	// They count as sources under their new identities.
	crashPeers(n.peers)
	n.restartPeers(n.peers[:7])
	n.RunFor(20 * time.Second)
	n.requireAllSaved()
}

// This is campaign seed 2299: a member acknowledges a write, is restored, and could catch up before any other holds the write.
func TestWriteSurvivesTheRestoreOfAMemberThatHasAcknowledgedIt(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.supervisorHost.Kill()
	restored, colluders, honest := n.peers[:1], n.peers[1:3], n.peers[3:5]
	restoreFiles, images := backUpPeers(restored), []store.Snapshot{colluders[0].disk.Snapshot(), colluders[1].disk.Snapshot()}
	name, value, receivers := buildName(0), strings.Repeat("v", 900), restored
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if len(packet.Payload) < len(value) || slices.ContainsFunc(receivers, func(peer *testPeer) bool { return peer.host.Address() == packet.To }) {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	isSaved := false
	n.client.Client.Put(ownerKey, record.Record{Name: name, Value: []byte(value)}, lookup.WriteOptions{Timeout: 2 * time.Minute},
		func(_ *record.Record, err error) { isSaved = err == nil })
	require.True(t, n.RunUntil(30*time.Second, func() bool {
		entry, _ := restored[0].Groups.Store().Lookup(deriveKey(name))
		return int(entry.Size) > len(value)
	}))
	n.RunFor(time.Second)

	receivers = nil
	crashPeers(restored)
	restoreFiles()
	n.restartPeers(restored)
	n.RunFor(2 * time.Second)
	receivers = slices.Concat(colluders, honest)
	require.True(t, n.RunUntil(time.Minute, func() bool { return isSaved }))

	// The colluders hide the write, while its honest holders are off.
	crashPeers(receivers)
	for index, peer := range colluders {
		peer.disk.Restore(images[index])
	}
	n.restartPeers(colluders)
	n.RunFor(10 * time.Second)
	require.ErrorIs(t, n.get(name).Err, lookup.ErrUnavailable)

	receivers, n.saved[name] = n.peers, value
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) { n.Deliver(virtual.DefaultDelay, packet) })
	n.restartPeers(honest)
	n.RunFor(30 * time.Second)
	n.requireAllSaved()
}

// A colluder shows the ready statements of a successor to one member, and keeps its retirement.
func TestRestoredMemberDoesNotVoteAfterItsRetirement(t *testing.T) {
	n := startNetwork(t, 5, 4, 0, disableResizes)
	n.RunFor(time.Minute)
	old := n.waitUntilHealthy(time.Second)[0]
	n.supervisorHost.Kill()
	members := n.listMembers(old)
	restored, colluder := members[:1], members[1]
	restoreFiles, hasRetired := backUpPeers(restored), false
	n.withholdReady(func(*testPeer) bool { return true })
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		isRetirement := peer == restored[0] && findStatement(m, ring.ClaimRetire) != nil
		hasRetired = hasRetired || isRetirement
		return isRetirement || carriesReady(m)
	}
	successors := toMembers(slices.Concat(members[:3], n.listSparePeers(old)))
	next := n.sendDecision(old, func(next *ring.Config) { next.Members = successors })
	n.RunFor(5 * time.Second)
	ready := n.signAsMembers(next, ring.Claim{Kind: ring.ClaimReady, Subject: next.Hash()})
	colluder.Transport.Send(restored[0].Status().Contact, &message.Update{Tag: message.NewTag(next.Hash()), Statements: ready})
	require.True(t, n.RunUntil(time.Second, func() bool { return hasRetired }))

	crashPeers(restored)
	restoreFiles()
	n.restartPeers(restored)
	require.False(t, n.RunUntil(time.Minute, func() bool {
		membership, answers := restored[0].Groups.SelectMembership(deriveKey(buildName(0)), old.Ref)
		return answers && membership.Config.Ref == old.Ref
	}), "the member votes in %s, although its retirement can activate %s", old.Ref, next.Ref)
}

func TestRestoredMembersCompleteNoRecovery(t *testing.T) {
	n := startNetwork(t, 200, 16, 2, disableResizes)
	n.RunFor(time.Minute)
	n.supervisorHost.Kill()
	configs := n.waitUntilHealthy(time.Second)
	// These peers keep no route cache, so after a restart only a bootstrap peer leads them to the arbiter.
	n.parameters.Bootstrap = []ring.Contact{n.listSparePeers(configs...)[0].Status().Contact}
	members := n.listMembers(configs[1])
	restored := members[6:8]
	crashPeers(members)
	backUpPeers(restored)()
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		require.False(t, slices.Contains(restored, peer) && findStatement(m, ring.ClaimPromise) != nil && peer.isSignerOf(m.(*message.Update)))
		return false
	}
	n.restartPeers(members[6:])
	n.RunFor(time.Minute)
	require.False(t, slices.ContainsFunc(members[8].Groups.Statuses(), func(s group.Status) bool { return s.State == "promised" }), "eight members are no majority")
	n.restartPeers(members[5:6])
	n.waitUntilHealthy(3 * time.Minute)
	n.requireAllSaved()
}

// The list of a network without spares lacks the new identity, so the group has one member less than it could.
func TestRestoredPeerTakesAVacantSlotWithinAMinute(t *testing.T) {
	n := startNetwork(t, 16, 16, 0, disableResizes)
	n.RunFor(time.Minute)
	restored, survivors := n.peers[:1], n.peers[6:]
	restoreFiles := backUpPeers(restored)
	crashPeers(n.peers[:6])
	restoreFiles()
	n.restartPeers(restored)
	n.RunFor(time.Minute)
	config := n.waitUntilActive(time.Second, survivors)
	knownbug.ExpectFailure(t, "the slot of the restored peer", func(t require.TestingT) {
		require.GreaterOrEqual(t, config.FindSlot(restored[0].key.ID()), 0, "the slot of the restored peer")
	})
}

func TestRestoredMembersAreReplaced(t *testing.T) {
	for name, test := range map[string]struct{ peerCount, restoredCount, crashedCount, silentCount int }{
		"no spare peer":     {16, 1, 5, 0},
		"one crash":         {30, 5, 1, 0},
		"one silent source": {30, 5, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, test.peerCount, 16, 0, disableResizes)
			n.RunFor(time.Minute)
			members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
			restored := members[:test.restoredCount]
			restoreFiles := backUpPeers(restored)
			n.writeAll()
			crashPeers(members[:test.restoredCount+test.crashedCount])
			restoreFiles()
			n.silenceSources(members[len(members)-test.silentCount:])
			n.restartPeers(restored)
			if test.peerCount == len(members) {
				// The survivors serve as soon, but the group keeps some vacant slots until the leases of their members have ended.
				n.waitUntilActive(time.Minute, members[test.restoredCount+test.crashedCount:])
				n.serveFor(time.Second)
				n.RunFor(n.parameters.Timing.Lease)
			}
			n.waitUntilHealthy(time.Minute)
			n.serveFor(time.Second)
		})
	}
}

// restoreForgottenGroup restores two peers from backups that are older than their slots in the upper group, and requires
// that its range is unavailable. It then restarts the members that hold the latest writes. The lower group's list is older by listLag.
func restoreForgottenGroup(t *testing.T, listLag time.Duration) *testNetwork {
	n := startNetwork(t, 24, 7, 1, disableResizes, disableRotation)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	restored := slices.DeleteFunc(n.listMembers(configs[0]), func(peer *testPeer) bool { return configs[1].FindSlot(peer.key.ID()) >= 0 })[:2]
	others := n.listSparePeers(configs[0])[:5]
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
	n.restartPeers(current)
	return n
}

func TestRestoredPeersDoNotVouchForAGroupThatTheyHaveForgotten(t *testing.T) {
	n := restoreForgottenGroup(t, 0)
	n.waitUntilHealthy(3 * time.Minute)
	n.requireAllSaved()
}

// Without the supervisor, the lower group keeps its old list, and nothing replaces the restored members of the upper one.
func TestRestoredPeersDoNotVouchForAGroupWithAMuchNewerList(t *testing.T) {
	n := restoreForgottenGroup(t, 10*time.Hour)
	n.RunFor(time.Minute)
	n.requireAllSaved()
}

// This is campaign seed 7330: all peers run, and restored spare peers take half of the slots, from a list that predates the restore.
func TestRestoredSparePeersCountInTheirFirstGroup(t *testing.T) {
	n := startNetwork(t, 6, 4, 0, disableResizes)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	members, restored := n.listMembers(config), n.listSparePeers(config)
	n.supervisorHost.Kill()
	n.restartFromCopies(restored)
	config = n.sendDecision(config, func(next *ring.Config) { next.Members = toMembers(slices.Concat(members[:2], restored)) })
	n.RunFor(20 * time.Second)
	require.Equal(t, config.Ref, n.waitUntilHealthy(time.Second)[0].Ref)
	n.serveFor(time.Second)
}

// This is campaign seed 2006: a restored spare peer joins the upper half, which has f faulty members and then merges.
// They take part until the decision, but supply no state.
func TestHalfWithARestoredPeerAndSilentSourcesMerges(t *testing.T) {
	n, configs := startDisjointGroups(t, 1)
	n.addPeers(1)
	n.RunFor(10 * time.Second)
	members, restored := n.listMembers(configs[1]), n.peers[len(n.peers)-1:]
	n.restartFromCopies(restored)
	silent := members[:configs[1].FaultLimit()]
	n.silenceSources(silent)
	configs[1] = n.sendDecision(configs[1], func(next *ring.Config) { next.Members = toMembers(slices.Concat(members[:6], restored)) })
	n.RunFor(time.Second)
	n.orderMerges(configs)
	isMerged := func(status group.Status) bool { return status.Config.Origin == ring.OriginMerge }
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return n.hasMembership(isMerged) }))
	crashPeers(silent)
	isActiveMerge := func(status group.Status) bool { return isMerged(status) && status.Active }
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return n.hasMembership(isActiveMerge) }), "the merge never becomes active")
	n.restartPeers(silent)
	n.waitUntilHealthy(5*time.Minute, hasGroupCount(1))
	n.requireAllSaved()
}

// The members move to copies one at a time, and all restart soon after the last has caught up.
func TestCopiesAreOriginalsAfterARestart(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	for _, peer := range n.peers[3:] {
		n.restartFromCopies([]*testPeer{peer})
		require.True(t, peer.Status().HasUnreplacedIdentity)
		n.waitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool {
			return configs[0].FindSlot(peer.key.ID()) >= 0 && !peer.Status().HasUnreplacedIdentity
		})
	}
	crashPeers(n.peers)
	n.restartPeers(n.peers)
	n.waitUntilHealthy(10 * time.Second)
	n.requireAllSaved()
}

func TestFormerMembershipIsErasedOnceItsRangeServes(t *testing.T) {
	n := startNetwork(t, 8, 7, 0, disableResizes)
	restored := n.listMembers(n.waitUntilHealthy(time.Second)[0])[0]
	n.restartFromCopies([]*testPeer{restored})
	restored.SetClientOnly(true)
	restoredStore := restored.Groups.Store()
	require.NotEmpty(t, restoredStore.StateNames("former/"))
	n.RunFor(15 * time.Minute)
	require.Empty(t, restoredStore.StateNames("former/"))
	storedCount, _ := restoredStore.Usage(keyspace.Prefix{})
	require.Zero(t, storedCount)
}

// A disk image is a state from which an honest peer can restart, so no rule can tell the two apart.
func TestMembersRestoredFromDiskImagesFormNoStaleQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0)
	n.supervisorHost.Kill()
	absent, restored := n.peers[:2], n.peers[2:5]
	var images []store.Snapshot
	for _, peer := range restored {
		images = append(images, peer.disk.Snapshot())
	}
	crashPeers(absent)
	n.writeAll()
	crashPeers(n.peers)
	for index, peer := range restored {
		peer.disk.Restore(images[index])
	}
	n.restartPeers(n.peers[:5])
	n.RunFor(20 * time.Second)
	result := n.get(buildName(0))
	knownbug.ExpectFailure(t, "a saved write was rolled back", func(t require.TestingT) {
		require.True(t, result.Err != nil || string(result.Record.Value) == n.saved[buildName(0)], "a saved write was rolled back")
	})
}

func TestCopiesOfAWholeNetworkKeepTheirRecordsAndMemberships(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	n.RunFor(2 * time.Second)
	config, members := n.waitUntilHealthy(time.Second)[0], toMembers(n.peers)
	// Neither a second copy nor the time under new identities loses anything.
	for range 2 {
		n.restartFromCopies(n.peers)
		n.RunFor(time.Hour)
		require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)
	}
	for index, peer := range n.peers {
		require.Negative(t, config.FindSlot(peer.key.ID()))
		stored, err := group.ListStoredMemberships(peer.Groups.Store())
		require.NoError(t, err)
		require.Len(t, stored, 1)
		require.Equal(t, members[index].ID, stored[0].MemberID)
		require.Equal(t, config.Hash(), stored[0].Config.Hash())
		require.True(t, stored[0].IsFormer && stored[0].IsReady)
		require.EqualValues(t, recordCount, peer.Status().RecordCount)
	}
}

func TestCopiesOfAnUnavailableGroupDoNotVouchForAnotherGroup(t *testing.T) {
	n, _ := startOverlappingGroups(t, 1, 2, 4, 5)
	n.supervisorHost.Kill()
	restored := n.peers[:3]
	restoreFiles := backUpPeers(restored)
	crashPeers(n.peers[4:5])
	n.writeAll()
	crashPeers(n.peers[:6])
	restoreFiles()
	n.restartPeers(slices.Concat(restored, n.peers[4:5]))
	n.RunFor(time.Minute)
	for index := range recordCount {
		require.ErrorIs(t, n.get(buildName(index)).Err, lookup.ErrUnavailable)
	}
}
