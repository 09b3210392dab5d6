package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
)

// The network was moved before its backup, so the abandoned configuration has a restore generation that no spare has held.
func TestRestoredSparesJoinNoAbandonedGroupOfAMovedNetwork(t *testing.T) {
	for name, test := range map[string]struct {
		timeSinceMove time.Duration
		hasRoute      bool
	}{
		"recent move":             {0, true},
		"old move, unknown range": {25 * time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4, 4, 0, disableResizes, disableRotation)
			n.restoreWholeNetwork()
			n.restartPeers(n.peers)
			n.writeWhenWritable(time.Minute)
			n.RunFor(test.timeSinceMove)
			n.addPeers(2)
			n.RunFor(10 * time.Second)
			restored, members, spares := slices.Clone(n.peers), n.peers[:4], n.peers[4:6]
			restore := n.backUpNetwork(restored)
			n.addPeers(2)
			laterPeers := n.peers[6:]
			abandoned := n.waitUntilHealthy(time.Minute)[0]
			for count := range 4 {
				abandoned = n.moveSlots(abandoned, n.peers[4:5+count])
				n.RunFor(10 * time.Second)
			}
			require.Equal(t, abandoned.Ref, n.waitUntilHealthy(time.Minute)[0].Ref)
			n.writeAll()

			restore()
			n.restartPeers(restored)
			n.writeWhenWritable(time.Minute)
			n.RunFor(70 * time.Minute)
			current := n.waitUntilHealthy(time.Minute)[0]
			n.supervisorHost.Kill()
			crashPeers(restored)
			n.restartPeers(spares)
			n.restartPeers(laterPeers)
			for _, peer := range spares {
				if test.hasRoute {
					peer.Router.Add(ring.Countersign(supervisorKey, current))
				}
				// A later member names its configuration, as it does in a pull.
				peer.Groups.Learn(ring.Countersign(supervisorKey, abandoned))
			}
			hasJoined := func(peer *testPeer) bool { return peer.Groups.FindConfig(abandoned.Ref) != nil }
			require.False(t, n.RunUntil(5*time.Minute, func() bool { return slices.ContainsFunc(spares, hasJoined) }), "a spare has joined")
			n.restartPeers(members)
			n.RunFor(time.Minute)
			n.requireAllSaved()
		})
	}
}
