package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

func (n *testNetwork) expectWriteOfAReplacedQuorum() {
	n.RunFor(time.Minute)
	err := n.put(buildName(0))
	knownbug.ExpectFailure(n.t, "the old group has saved a write", func(t require.TestingT) { require.Error(t, err, "the old group has saved a write") })
}

func TestKnownBugReplacedQuorumSavesAWriteAfterAPauseOfAllClocks(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	n.reopenWithout(0, func(_ *testNetwork, peers []*testPeer) func() {
		return stopHosts(peers, (*virtual.Host).SuspendAllClocks)
	})
	n.expectWriteOfAReplacedQuorum()
}

func TestKnownBugMembersOfAnEarlierReleaseEndTheWaitOfAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	n.reopenWithout(0, interruptions["restart"])
	setEarlierRelease(n.peers[:2], true)
	n.RunFor(time.Minute)
	require.Error(t, n.put(buildName(0)), "FaultLimit members have ended the wait")
	setEarlierRelease(n.peers[:3], true)
	n.RunFor(n.parameters.Timing.Lease / 3)
	n.expectWriteOfAReplacedQuorum()
}

// The first supervisor has restarted since the range last served, so it cannot rule out a forgotten reopening either.
func TestKnownBugSupervisorFromBeforeAMoveReopensInAnEarlierEra(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	n.RunFor(2 * time.Second)
	supervisorFiles := n.supervisorDisk.Snapshot()
	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	n.writeWhenWritable(time.Minute)
	n.RunFor(time.Minute)
	reopen := func() (era uint16) {
		n.restartSupervisor()
		n.addPeers(4)
		n.RunFor(30 * time.Minute)
		n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(t, err) })
		return n.waitUntilHealthy(5 * time.Minute)[0].Era
	}
	crashPeers(n.peers)
	forgottenEra := reopen()
	crashPeers(n.peers)
	n.supervisorHost.Kill()
	n.supervisorDisk.Crash()
	n.supervisorDisk.RestoreFiles(supervisorFiles)
	era := reopen()
	knownbug.ExpectFailure(t, "the era has decreased", func(t require.TestingT) { require.Greater(t, era, forgottenEra, "the era has decreased") })
}

// Release 770dcd6 keeps its records of an undone era when it gets a slot, and they replace the restored versions. The test
// stores such a record in more than FaultLimit members, and their restart stands for the upgrade.
func TestKnownBugUpgradedMembersKeepRecordsOfAnUndoneEra(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	laterPeers := slices.Clone(n.peers[:2])
	for _, peer := range laterPeers {
		n.storeRecord(peer, record.Record{Name: buildName(0), Sequence: 1<<record.EraShift + 1, Value: []byte("undone")})
	}
	n.RunFor(2 * time.Second)
	interruptions["restart"](n, laterPeers)()
	n.RunFor(5 * time.Minute)
	result := n.get(buildName(0))
	if result.Err == nil {
		require.NotNil(t, result.Record)
		require.Equal(t, n.saved[buildName(0)], string(result.Record.Value))
	}
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) { require.NoError(t, result.Err) })
}

// The supervisor has run on a copy of its directory, and returns to the original, which nothing has changed.
func TestKnownBugSupervisorOnTheDirectoryThatItHasLeftConfirmsAReplacedQuorum(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, disableResizes, disableRotation)
	original := n.supervisorDisk.Snapshot()
	n.reopenWithout(0, interruptions["restart"])
	n.supervisorDisk.Crash()
	n.supervisorDisk.Restore(original)
	n.restartSupervisor()
	n.expectWriteOfAReplacedQuorum()
}
