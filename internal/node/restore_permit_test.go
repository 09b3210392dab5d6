package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// reopenOnNewPeers reopens the only range, whose members are down, on four new peers, and writes all records.
func (n *testNetwork) reopenOnNewPeers() (members []*testPeer) {
	n.addPeers(4)
	n.RunFor(30 * time.Minute)
	n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(n.t, err) })
	n.waitUntilHealthy(5 * time.Minute)
	n.writeWhenWritable(time.Minute)
	return n.peers[len(n.peers)-4:]
}

// startAlone runs peers for two minutes, in which the other peers are stopped, and then starts those again.
func (n *testNetwork) startAlone(peers, others []*testPeer, onAlone func()) {
	crashPeers(others)
	n.restartPeers(peers)
	n.RunFor(2 * time.Minute)
	onAlone()
	n.restartPeers(others)
	n.RunFor(10 * time.Minute)
}

func TestAcceptedDirectoriesDoNotDisplaceALaterReopening(t *testing.T) {
	for _, isSupervisorDown := range []bool{false, true} {
		t.Run(fmt.Sprint("supervisor down: ", isSupervisorDown), func(t *testing.T) {
			n := startNetwork(t, 4, 4, 0, disableResizes)
			old := slices.Clone(n.peers)
			n.backUpNetwork(old)()
			reopened := n.reopenOnNewPeers()
			if isSupervisorDown {
				n.supervisorHost.Kill()
			}
			n.startAlone(old, reopened, n.restartSupervisor)
			n.requireAllSaved()
			n.writeAll()
		})
	}
}

func TestMoveDoesNotReviveAGroupThatAReopeningHasReplaced(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	old := slices.Clone(n.peers)
	n.RunFor(2 * time.Second)
	crashPeers(old)
	reopened := n.reopenOnNewPeers()
	n.RunFor(2 * time.Second)
	crashPeers(n.peers)
	backUpPeers(n.peers)()
	n.acceptBackups(n.peers)
	n.supervisorHost.Kill()
	n.supervisorDisk.Crash()
	n.supervisorDisk.RestoreFiles(n.supervisorDisk.Snapshot())
	n.restartSupervisor()
	n.startAlone(old, reopened, func() {
		require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)
		for _, peer := range old {
			_, isVoting := peer.Groups.SelectMembership(deriveKey(buildName(0)), ring.Ref{})
			require.False(t, isVoting, "peer %d votes on reads", peer.index)
		}
	})
	n.requireAllSaved()
	n.writeAll()
}

// The originals have kept running, as after a move that the operator gave up.
func TestAcceptedCopiesDoNotDisplaceTheSuccessorsOfTheirGroup(t *testing.T) {
	for name, generationStep := range map[string]uint32{"ordinary epochs": 0, "higher generations": 1} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4, 4, 0, disableResizes)
			n.RunFor(2 * time.Second)
			old := slices.Clone(n.peers)
			restoreFiles := backUpPeers(old)
			n.addPeers(4)
			for _, peer := range n.peers[4:] {
				current := n.waitUntilHealthy(time.Minute)[0]
				n.sendDecision(current, func(next *ring.Config) {
					next.Members, next.Generation = slices.Concat(current.Members[1:], toMembers([]*testPeer{peer})), current.Generation+generationStep
				})
				n.RunFor(5 * time.Second)
			}
			n.RunFor(time.Minute)
			n.writeAll()
			crashPeers(old)
			restoreFiles()
			n.acceptBackups(old)
			n.startAlone(old, n.peers[4:], func() {})
			n.requireAllSaved()
			n.writeAll()
		})
	}
}

// The members have their permits, but stop before they can agree, and their range is reopened.
func TestPermitFromBeforeAReopeningDoesNotDisplaceIt(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	old := slices.Clone(n.peers)
	n.restoreWholeNetwork()
	isOldSilent := false
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		_, isUpdate := m.(*message.Update)
		return peer.index < 4 && (isUpdate || isOldSilent)
	}
	n.isCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isPull := m.(*message.Pull)
		return peer.index < 4 && (isPull || isOldSilent)
	}
	n.restartPeers(old)
	n.RunFor(10 * time.Second)
	for _, peer := range old {
		peer.host.Pause()
	}
	reopened := n.reopenOnNewPeers()
	crashPeers(reopened)
	n.supervisorHost.Kill()
	n.isWithheld, n.isCallDropped = nil, nil
	for _, peer := range old {
		peer.host.Resume()
	}
	n.RunFor(5 * time.Minute)
	n.restartSupervisor()
	n.restartPeers(reopened)
	n.RunFor(10 * time.Minute)
	n.requireAllSaved()
}

// A later peer names the reopening first, and the supervisor restarts with it in its table.
func TestRestoreUndoesAReopeningThatTheSupervisorHasRelearned(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	old := slices.Clone(n.peers)
	restore := n.backUpNetwork(old)
	crashPeers(old)
	reopened := n.reopenOnNewPeers()
	restore()
	n.restartPeers(reopened[:2])
	n.RunFor(20 * time.Minute)
	require.Positive(t, n.supervisor.Proofs()[0].Base.Era)
	n.restartSupervisor()
	n.restartPeers(old)
	require.Zero(t, n.waitUntilHealthy(2*time.Minute, func(configs []*ring.Config) bool { return configs[0].Generation == configs[0].RestoreGeneration() })[0].Era)
	n.RunFor(time.Minute)
	require.NoError(t, n.put("added"))
}

// To this supervisor, the history equals that of a restore that is meant to undo the reopening.
func TestKnownBugSupervisorFromBeforeAReopeningLetsAcceptedDirectoriesDisplaceIt(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	old := slices.Clone(n.peers)
	n.restoreWholeNetwork()
	supervisorFiles := n.supervisorDisk.Snapshot()
	reopened := n.reopenOnNewPeers()
	crashPeers(reopened)
	n.supervisorHost.Kill()
	n.supervisorDisk.Crash()
	n.supervisorDisk.RestoreFiles(supervisorFiles)
	n.restartSupervisor()
	n.startAlone(old, reopened, func() {})
	era := n.waitUntilHealthy(time.Minute)[0].Era
	knownbug.ExpectFailure(t, "the reopened group is displaced", func(t require.TestingT) { require.Positive(t, era, "the reopened group is displaced") })
}

// The old members are the first to reach the supervisor.
func TestSupervisorFromItsKeyPermitsNoGenerationBeforeThePeersHaveRegistered(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	old := slices.Clone(n.peers)
	n.restoreWholeNetwork()
	reopened := n.reopenOnNewPeers()
	n.restoreSupervisorFromKey()
	n.startAlone(old, reopened, func() {})
	n.requireAllSaved()
	n.writeAll()
}

func TestWholeNetworkIsRestoredWithASupervisorFromItsKey(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	n.backUpNetwork(n.peers)()
	n.restoreSupervisorFromKey()
	n.restartPeers(n.peers)
	n.RunFor(10 * time.Second)
	n.requireAllSaved()
	n.writeWhenWritable(n.parameters.Timing.Lease/2 + time.Minute)
}

// The restored members yield to the later half, and so give up the other half too.
func TestKnownBugLaterHalfOfASplitStrandsTheOtherHalfOfARestoredRange(t *testing.T) {
	for _, laterStart := range []string{"never", "before the restored peers", "while a supervisor from its keys waits"} {
		t.Run("later half starts "+laterStart, func(t *testing.T) {
			n := startNetwork(t, 4, 4, 0, disableResizes)
			restored := slices.Clone(n.peers)
			restore := n.backUpNetwork(restored)
			n.addPeers(4)
			laterPeers, lowerHalf := n.peers[4:], keyspace.Prefix{Length: 1}
			n.sendDecision(n.advanceHistory(laterPeers), func(next *ring.Config) {
				next.Origin, next.Prefix, next.SplitEpochs = ring.OriginSplit, lowerHalf, []uint64{next.Epoch}
			})
			n.RunFor(time.Minute)
			for half, members := range [][]*testPeer{laterPeers, restored} {
				n.moveSlots(n.waitUntilHealthy(time.Minute)[half], members)
				n.RunFor(10 * time.Second)
				require.ElementsMatch(t, toMembers(members), n.waitUntilHealthy(time.Minute)[half].Members)
			}
			n.RunFor(time.Minute)
			if restore(); laterStart == "before the restored peers" {
				n.restartPeers(laterPeers)
			}
			n.RunFor(time.Minute)
			n.restartPeers(restored)
			if laterStart == "while a supervisor from its keys waits" {
				n.restoreSupervisorFromKey()
				n.RunFor(2 * time.Minute)
				n.requireAllSaved()
				n.restartPeers(laterPeers)
			}
			n.RunFor(10 * time.Minute)
			isUpperHalfServed := slices.ContainsFunc(restored, func(peer *testPeer) bool {
				_, isVoting := peer.Groups.SelectMembership(lowerHalf.NextKey(), ring.Ref{})
				return isVoting
			})
			if laterStart == "never" {
				require.True(t, isUpperHalfServed)
				return
			}
			knownbug.ExpectFailure(t, "no restored member votes", func(t require.TestingT) {
				require.True(t, isUpperHalfServed, "no restored member votes on the upper half")
			})
		})
	}
}
