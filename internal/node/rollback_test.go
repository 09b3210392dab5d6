package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// backUpNetwork stops all daemons, takes their backups and starts them again. The result stops all
// daemons, restores and accepts the backups, and starts the supervisor.
func (n *testNetwork) backUpNetwork(peers []*testPeer) (restore func()) {
	n.RunFor(2 * time.Second)
	restore = n.backUpRunningNetwork(peers)
	n.waitUntilHealthy(time.Minute)
	n.writeAll()
	return restore
}

// backUpRunningNetwork is backUpNetwork at this moment, and without later writes.
func (n *testNetwork) backUpRunningNetwork(peers []*testPeer) (restore func()) {
	crashPeers(n.peers)
	restoreFiles, supervisorFiles, saved := backUpPeers(peers), n.supervisorDisk.Snapshot(), n.saved
	n.saved = map[string]string{}
	n.restartPeers(n.peers)
	return func() {
		crashPeers(n.peers)
		n.supervisorHost.Kill()
		n.supervisorDisk.Crash()
		n.supervisorDisk.RestoreFiles(supervisorFiles)
		restoreFiles()
		n.acceptBackups(peers)
		n.restartSupervisor()
		n.saved = saved
	}
}

// moveSlots lets the group of current decide a successor whose first slots belong to peers.
func (n *testNetwork) moveSlots(current *ring.Config, peers []*testPeer) *ring.Config {
	return n.sendDecision(current, func(next *ring.Config) { next.Members = slices.Concat(toMembers(peers), current.Members[len(peers):]) })
}

// advanceHistory gives laterPeers slots in the only group, whose generation and epoch increase.
func (n *testNetwork) advanceHistory(laterPeers []*testPeer) *ring.Config {
	for range 3 {
		n.sendDecision(n.waitUntilHealthy(time.Minute)[0], func(next *ring.Config) { next.Generation++ })
		n.RunFor(5 * time.Second)
	}
	for _, peer := range laterPeers {
		current := n.waitUntilHealthy(time.Minute)[0]
		if current.FindSlot(peer.key.ID()) < 0 {
			n.sendDecision(current, func(next *ring.Config) {
				next.Members = slices.Concat(current.Members[1:], toMembers([]*testPeer{peer}))
			})
			n.RunFor(5 * time.Second)
		}
	}
	n.RunFor(time.Minute)
	return n.waitUntilHealthy(time.Minute)[0]
}

// writeWhenWritable waits until the restored range saves a write, and then writes all records.
func (n *testNetwork) writeWhenWritable(timeout time.Duration) {
	for deadline := n.Now() + timeout; n.put(buildName(0)) != nil; n.RunFor(time.Second) {
		require.Less(n.t, n.Now(), deadline, "the restored range saves no write")
	}
	n.writeAll()
}

func TestLaterPeersDoNotDisplaceARestoredNetwork(t *testing.T) {
	for name, isRunningFirst := range map[string]bool{"they return afterwards": false, "they run first": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, disableResizes)
			restored := slices.Clone(n.peers)
			restore := n.backUpNetwork(restored)
			n.addPeers(2)
			laterPeers := n.peers[7:]
			abandoned := n.advanceHistory(laterPeers)
			n.client.Router.Add(ring.Countersign(supervisorKey, abandoned))

			restore()
			if isRunningFirst {
				n.restartPeers(laterPeers)
				n.RunFor(2 * time.Minute)
			}
			for _, peer := range restored {
				n.startPeer(peer)
				n.RunFor(10 * time.Second)
			}
			n.writeWhenWritable(time.Minute)
			if !isRunningFirst {
				n.restartPeers(laterPeers)
			}
			n.RunFor(10 * time.Minute)
			n.requireAllSaved()
			require.False(t, slices.ContainsFunc(n.peers, isBackupRefused))
			for _, peer := range laterPeers {
				require.Nil(t, peer.Groups.FindConfig(abandoned.Ref))
			}
			n.serveFor(time.Second)
		})
	}
}

func TestSecondRestoreOfOneBackupOutranksTheFirst(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	restored := slices.Clone(n.peers)
	restore := n.backUpNetwork(restored)
	restore()
	n.restartPeers(restored)
	n.writeWhenWritable(time.Minute)
	n.addPeers(1)
	n.advanceHistory(n.peers[7:])

	restore()
	n.restartPeers(n.peers)
	n.writeWhenWritable(time.Minute)
	n.RunFor(10 * time.Minute)
	n.requireAllSaved()
}

func TestDecisionFromAfterTheBackupDoesNotDisplaceARestoredGroup(t *testing.T) {
	for name, isEarly := range map[string]bool{"after the first write": false, "before the members have started": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, disableResizes)
			restored := slices.Clone(n.peers)
			restore := n.backUpNetwork(restored)
			n.addPeers(2)
			laterPeers := n.peers[7:]
			// The new members learn of the decision, and stop before the handoff has ended.
			n.supervisorHost.Kill()
			abandoned := n.moveSlots(n.waitUntilHealthy(time.Second)[0], laterPeers)
			require.True(t, n.RunUntil(time.Minute, func() bool {
				return !slices.ContainsFunc(laterPeers, func(peer *testPeer) bool {
					return !slices.ContainsFunc(peer.Groups.Statuses(), func(status group.Status) bool { return status.Ready })
				})
			}))
			n.RunFor(100 * time.Millisecond)

			restore()
			if isEarly {
				n.restartPeers(laterPeers)
				n.RunFor(2 * time.Minute)
			}
			n.restartPeers(restored)
			n.writeWhenWritable(time.Minute)
			if !isEarly {
				n.restartPeers(laterPeers)
			}
			n.RunFor(5 * time.Minute)
			n.requireAllSaved()
			require.Greater(t, n.supervisor.Proofs()[0].Base.Generation, abandoned.Generation, "the undone successor is countersigned")
			for _, peer := range n.peers {
				require.Nil(t, peer.Groups.FindConfig(abandoned.Ref))
			}
		})
	}
}

func TestRestoredGroupSavesNoWriteBeforeItsNewGeneration(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	n.restoreWholeNetwork()
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		_, isUpdate := m.(*message.Update)
		return isUpdate
	}
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		_, isPull := m.(*message.Pull)
		return isPull
	}
	n.restartPeers(n.peers)
	n.RunFor(10 * time.Second)
	n.requireAllSaved()
	require.Error(t, n.put("other"))

	n.isWithheld, n.isCallDropped = nil, nil
	n.writeWhenWritable(2 * time.Minute)
}

// The members that were not restored vote for the generation too: originals, or the newcomers of a recovery.
func TestRestoredMajorityTakesANewGenerationWithOtherMembers(t *testing.T) {
	for name, areOriginalsRunning := range map[string]bool{"originals": true, "newcomers": false} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 14, 7, 0, disableResizes)
			n.RunFor(20 * time.Minute)
			config := n.waitUntilHealthy(time.Minute)[0]
			members := n.listMembers(config)
			crashPeers(members)
			backUpPeers(members[:4])()
			n.acceptBackups(members[:4])
			if n.restartPeers(members[:4]); areOriginalsRunning {
				n.restartPeers(members[4:])
			}
			n.writeWhenWritable(5 * time.Minute)
			require.Greater(t, n.waitUntilHealthy(time.Minute)[0].Generation, config.Generation+1000)
			n.requireAllSaved()
		})
	}
}

func TestRestoredGroupTakesANewGenerationBesideWrongClocks(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	config := n.supervisor.Proofs()[0].Base
	for round, offset := range []time.Duration{1000 * time.Hour, -1000 * time.Hour} {
		n.peers[slices.Index(toMembers(n.peers), config.Members[config.FindProposer(uint64(round+1))])].host.SetClockOffset(offset)
	}
	n.writeWhenWritable(2 * time.Minute)
	require.InDelta(t, ring.ChooseClockGeneration(0, n.WallTime()), n.waitUntilHealthy(time.Minute)[0].Generation, 300)
}

func TestAcceptedBackupsDoNotRollBackANewerGroupThatServes(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	n.RunFor(2 * time.Second)
	restored := slices.Clone(n.peers)
	restoreFiles := backUpPeers(restored)
	n.addPeers(4)
	n.advanceHistory(n.peers[4:])
	n.writeAll()
	crashPeers(restored)
	restoreFiles()
	n.acceptBackups(restored)
	n.restartPeers(restored)
	n.RunFor(10 * time.Minute)
	n.requireAllSaved()
}

func TestKnownBugLaterPeerPreventsTheRecoveryOfARestoredMajority(t *testing.T) {
	for _, isLaterPeerRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("later peer running: ", isLaterPeerRunning), func(t *testing.T) {
			n := startNetwork(t, 7, 7, 0, disableResizes)
			restored := slices.Clone(n.peers[:4])
			restore := n.backUpNetwork(restored)
			n.addPeers(1)
			n.advanceHistory(n.peers[7:])
			restore()
			if n.addPeers(3); isLaterPeerRunning {
				n.restartPeers(n.peers[7:8])
				n.RunFor(2 * time.Minute)
			}
			n.restartPeers(restored)
			n.RunFor(30 * time.Minute)
			err := n.recoverRange(keyspace.Prefix{}, 0)
			if isLaterPeerRunning {
				knownbug.ExpectFailure(t, "too few members of the group request a recovery", func(t require.TestingT) {
					require.NoError(t, err, "the restored majority is not recovered")
				})
				return
			}
			require.NoError(t, err)
			n.writeWhenWritable(5 * time.Minute)
			n.requireAllSaved()
		})
	}
}

func TestRunningClientWritesAgainAfterARestoreHasUndoneAReopening(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	restored := slices.Clone(n.peers)
	restore := n.backUpNetwork(restored)
	crashPeers(restored)
	n.addPeers(4)
	n.RunFor(30 * time.Minute)
	n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(t, err) })
	n.waitUntilHealthy(5 * time.Minute)
	n.RunFor(time.Minute)
	require.NoError(t, n.put(buildName(0)))

	restore()
	n.restartPeers(restored)
	n.RunFor(time.Minute)
	require.NoError(t, n.put(buildName(1)))
	require.NoError(t, n.put(buildName(0)), "the key of the undone era")
}

func TestRestoredGroupSavesWritesBesideAThirdOfWrongClocks(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	for _, peer := range n.peers[:3] {
		peer.host.SetClockOffset(1000 * time.Hour)
	}
	n.writeWhenWritable(2 * time.Minute)
	n.requireAllSaved()
	require.InDelta(t, ring.ChooseClockGeneration(0, n.WallTime()), n.waitUntilHealthy(time.Minute)[0].Generation, 300)
}

// No quorum agrees with the supervisor or with a proposer. A third of members that run 770dcd6 have the same effect.
func TestRestoredGroupSavesWritesBesideWrongClocksOfMembersAndSupervisor(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	n.restoreWholeNetwork()
	n.supervisorHost.SetClockOffset(-1000 * time.Hour)
	n.restartPeers(n.peers)
	for _, peer := range n.peers[:3] {
		peer.host.SetClockOffset(1000 * time.Hour)
	}
	n.RunFor(2 * time.Minute)
	require.False(t, n.RunUntil(5*time.Minute, func() bool { return n.getFirstHealth() != coordinator.HealthReadOnly }))
	n.requireAllSaved()
	err := n.put(buildName(0))
	knownbug.ExpectFailure(t, "timeout with 0 usable votes", func(t require.TestingT) { require.NoError(t, err, "the group refuses writes") })

	for _, peer := range n.peers[:3] {
		peer.host.SetClockOffset(0)
	}
	n.writeWhenWritable(2 * time.Minute)
}

// restoreTwice restores one backup twice, and returns the generations. During the first restore, the clocks of the
// first fastCount proposers are 10 hours ahead.
func restoreTwice(t *testing.T, fastCount uint64) (generations []uint32) {
	n := startNetwork(t, 7, 7, 0, disableResizes)
	restore := n.backUpNetwork(n.peers)
	config := n.waitUntilHealthy(time.Second)[0]
	for _, offset := range []time.Duration{10 * time.Hour, 0} {
		restore()
		n.restartPeers(n.peers)
		for index := range fastCount {
			n.peers[slices.Index(toMembers(n.peers), config.Members[config.FindProposer(1+index)])].host.SetClockOffset(offset)
		}
		n.writeWhenWritable(3 * time.Minute)
		n.RunFor(time.Minute)
		generations = append(generations, n.waitUntilHealthy(time.Minute)[0].Generation)
	}
	return generations
}

func TestSecondRestoreOutranksOneWhoseProposerHadAFastClock(t *testing.T) {
	require.IsIncreasing(t, restoreTwice(t, 1))
}

func TestSecondRestoreOutranksOneWithAQuorumOfFastClocks(t *testing.T) {
	generations := restoreTwice(t, 5)
	knownbug.ExpectFailure(t, "the abandoned generation is higher", func(t require.TestingT) {
		require.IsIncreasing(t, generations, "the abandoned generation is higher")
	})
}
