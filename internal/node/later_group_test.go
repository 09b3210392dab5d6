package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
)

// The restored members have no way to hear of the later group before the supervisor starts.
func TestWritesOfALaterGroupSurviveARestoreThatItHasNotHeardOf(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes, disableRotation)
	restored := slices.Clone(n.peers)
	restore := n.backUpNetwork(restored)
	n.addPeers(4)
	n.moveSlots(n.advanceHistory(n.peers[4:]), n.peers[4:])
	n.RunFor(time.Minute)
	n.writeAll()

	restore()
	n.supervisorHost.Kill()
	n.restartPeers(n.peers[4:])
	for range 3 {
		_ = n.put(buildName(0)) // It may fail, but must survive if it is saved.
	}
	n.restartPeers(restored)
	n.RunFor(time.Minute)
	n.restartSupervisor()
	for range 30 {
		_ = n.put(buildName(1))
		n.client.Router.Add(n.supervisor.Proofs()[0])
		n.requireAllSaved()
		n.RunFor(time.Second)
	}
	n.writeAll()
	n.requireAllSaved()
}

func TestWriteFromAfterTheBackupDoesNotReturnWithALaterPeer(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes, disableRotation)
	restored := slices.Clone(n.peers)
	restore := n.backUpNetwork(restored)
	n.addPeers(2)
	laterPeers := n.peers[4:]
	n.advanceHistory(laterPeers)
	n.writeAll()

	restore()
	n.restartPeers(restored)
	n.RunFor(time.Minute)
	n.client.Router.Add(n.supervisor.Proofs()[0])
	n.requireAllSaved()
	n.restartPeers(laterPeers)
	n.RunFor(10 * time.Second)
	n.moveSlots(n.waitUntilHealthy(time.Second)[0], laterPeers)
	n.RunFor(2 * time.Minute)
	result := n.get(buildName(0))
	require.NoError(t, result.Err)
	knownbug.ExpectFailure(t, "the undone write has returned", func(t require.TestingT) {
		require.Equal(t, n.saved[buildName(0)], string(result.Record.Value), "the undone write has returned")
	})
}
