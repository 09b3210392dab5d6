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
	n.writeWhenWritable(time.Minute)
	n.restartPeers(restored)
	n.RunFor(time.Minute)
	n.restartSupervisor()
	n.RunFor(30 * time.Second)
	n.client.Router.Add(n.supervisor.Proofs()[0])
	result := n.get(buildName(0))
	require.NoError(t, result.Err)
	knownbug.ExpectFailure(t, "the later group's write is hidden", func(t require.TestingT) {
		require.Equal(t, n.saved[buildName(0)], string(result.Record.Value), "the later group's write is hidden")
	})
}
