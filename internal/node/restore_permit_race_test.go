package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// restoreBesideLaterGroup restores a network whose only group has since moved to laterPeers. Only the supervisor runs.
func restoreBesideLaterGroup(t *testing.T) (n *testNetwork, restored, laterPeers []*testPeer) {
	n = startNetwork(t, 4, 4, 0, disableResizes)
	restored = slices.Clone(n.peers)
	restore := n.backUpNetwork(restored)
	n.addPeers(4)
	laterPeers = n.peers[4:]
	n.advanceHistory(laterPeers)
	n.moveSlots(n.waitUntilHealthy(time.Minute)[0], laterPeers)
	n.RunFor(time.Minute)
	n.client.Router.Add(ring.Countersign(supervisorKey, n.waitUntilHealthy(time.Minute)[0]))
	restore()
	return n, restored, laterPeers
}

// expectLostWrite expects that a new client reads another value than the saved one. putErr is the result of the latest put.
// The later peers must be stopped, because one that gets a slot by chance brings the write back.
func (n *testNetwork) expectLostWrite(putErr error) {
	result := n.get(buildName(0))
	knownbug.ExpectFailure(n.t, "the saved write is lost", func(t require.TestingT) {
		require.True(t, putErr != nil || result.Err != nil || n.saved[buildName(0)] == string(result.Record.Value), "the saved write is lost")
	})
}

// The restored members have their permits when the later group starts. Lost messages delay their agreement until it has saved a write.
func TestKnownBugSupervisorLetsALaterGroupWriteAfterItHasPermittedARestore(t *testing.T) {
	n, restored, laterPeers := restoreBesideLaterGroup(t)
	n.restoreSupervisorFromKey()
	isAgreementDelayed, isSupervisorUnreachable := true, false
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		switch m.(type) {
		case *message.Update, *message.Pull:
			return peer.index < 4 && isAgreementDelayed
		case *message.Announcement, *message.PuzzleRequest:
			return peer.index < 4 && isSupervisorUnreachable
		}
		return false
	}
	n.restartPeers(restored)
	n.RunFor(n.parameters.Timing.Lease/2 + time.Minute)

	isSupervisorUnreachable = true
	n.restartPeers(laterPeers)
	n.RunFor(time.Second)
	err := n.put(buildName(0))
	crashPeers(laterPeers)
	isAgreementDelayed = false
	n.RunFor(time.Minute)
	isSupervisorUnreachable = false
	n.RunFor(2 * time.Minute)
	n.expectLostWrite(err)
}

// The restored members stop between the epoch that reserves their generation and the one that takes it.
func TestKnownBugReservedGenerationDisplacesALaterGroupThatHasWritten(t *testing.T) {
	n, restored, laterPeers := restoreBesideLaterGroup(t)
	n.restartPeers(restored)
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return n.supervisor.Proofs()[0].Config().AwaitsRestoreGeneration() }))
	crashPeers(restored)
	n.restartPeers(laterPeers)
	n.RunFor(10 * time.Minute)
	err := n.put(buildName(0))
	n.RunFor(time.Minute)
	crashPeers(laterPeers)
	n.restartPeers(restored)
	n.RunFor(2 * time.Minute)
	n.expectLostWrite(err)
}

// restoreStaleGroup restores a group beside a supervisor that has seen later peers write. Only the supervisor runs.
func restoreStaleGroup(t *testing.T) (n *testNetwork, refused []*testPeer) {
	n = startNetwork(t, 4, 4, 0, disableResizes)
	n.RunFor(2 * time.Second)
	refused = slices.Clone(n.peers)
	restoreFiles := backUpPeers(refused)
	n.addPeers(4)
	for _, peer := range n.peers[4:] {
		current := n.waitUntilHealthy(time.Minute)[0]
		n.sendDecision(current, func(next *ring.Config) {
			next.Members = slices.Concat(current.Members[1:], toMembers([]*testPeer{peer}))
		})
		n.RunFor(5 * time.Second)
	}
	n.RunFor(time.Minute)
	n.writeAll()
	crashPeers(n.peers)
	restoreFiles()
	n.acceptBackups(refused)
	return n, refused
}

// startRefusedGroup is restoreStaleGroup, after which the group runs until the supervisor has refused its permit.
func startRefusedGroup(t *testing.T) (n *testNetwork, refused []*testPeer) {
	n, refused = restoreStaleGroup(t)
	n.restartPeers(refused)
	n.RunFor(2 * time.Minute)
	require.ErrorIs(t, n.get(buildName(0)).Err, lookup.ErrUnavailable)
	require.Zero(t, countVoters(refused))
	return n, refused
}

// countVoters counts the peers that vote on reads of the first record.
func countVoters(peers []*testPeer) (voterCount int) {
	for _, peer := range peers {
		if _, isVoting := peer.Groups.SelectMembership(deriveKey(buildName(0)), ring.Ref{}); isVoting {
			voterCount++
		}
	}
	return voterCount
}

func TestRefusedGroupVotesOnNoReadAfterARestartWithoutTheSupervisor(t *testing.T) {
	n, refused := startRefusedGroup(t)
	n.supervisorHost.Kill()
	crashPeers(refused)
	n.restartPeers(refused)
	require.False(t, n.RunUntil(time.Minute, func() bool { return countVoters(refused) > 0 }), "a refused member votes on reads")

	// The operator abandons the later group.
	n.restoreSupervisorFromKey()
	require.True(t, n.RunUntil(time.Minute, func() bool { return countVoters(refused) == len(refused) }))
	n.writeWhenWritable(n.parameters.Timing.Lease/2 + 2*time.Minute)
}

// Each new address would cause an epoch, until the group is newer than the watermark.
func TestRefusedGroupDoesNotPassTheWatermarkByHandoffs(t *testing.T) {
	n, refused := startRefusedGroup(t)
	for range 8 {
		n.changeAddressAndWait(refused[3])
		require.Zero(t, countVoters(refused), "refused members vote on reads")
	}
	n.restartPeers(n.peers[4:])
	n.RunFor(10 * time.Minute)
	n.requireAllSaved()
	n.writeAll()
}

func TestKnownBugStaleGroupPassesTheWatermarkWhileTheSupervisorIsDown(t *testing.T) {
	n, stale := restoreStaleGroup(t)
	n.supervisorHost.Kill()
	n.restartPeers(stale)
	n.RunFor(time.Minute)
	for range 8 {
		n.changeAddressAndWait(stale[3])
	}
	n.restartSupervisor()
	n.RunFor(2 * time.Minute)
	knownbug.ExpectFailure(t, "stale members vote on reads", func(t require.TestingT) {
		require.Zero(t, countVoters(stale), "stale members vote on reads")
	})
}

// changeAddressAndWait restarts peer at another address, and allows time for the epoch that records it.
func (n *testNetwork) changeAddressAndWait(peer *testPeer) {
	crashPeers([]*testPeer{peer})
	peer.index += 100
	n.startPeer(peer)
	n.RunFor(3 * time.Minute)
}
