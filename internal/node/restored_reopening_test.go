package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

func TestRestoredPeersJoinAReopeningWhateverTheSupervisorsClock(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 0, 2 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			n, _ := startOverlappingGroups(t, 4, 5, 6, 7)
			n.restoreWholeNetwork()
			n.supervisorHost.SetClockOffset(offset)
			n.restartPeers(n.peers[3:])
			n.RunFor(20 * time.Minute)
			n.supervisor.Reopen(keyspace.Prefix{Length: 1}, func(_ ring.Ref, err error) { require.NoError(t, err) })
			n.waitUntilHealthy(time.Minute)
			n.writeAll()
		})
	}
}

// Peers 2 and 3 are members of both groups, whose generations of the first restore lie far apart.
func TestRestoredGroupIgnoresTheGenerationOfAnotherRange(t *testing.T) {
	n, configs := startOverlappingGroups(t, 2, 3, 4, 5)
	generation := ring.ChooseClockGeneration(0, n.WallTime().Add(18*time.Hour))
	reserved := n.sendDecision(configs[0], func(next *ring.Config) { next.ReserveRestoreGeneration(generation) })
	n.RunFor(time.Minute)
	require.Equal(t, reserved.RestoreGeneration(), n.waitUntilHealthy(time.Minute)[0].Generation)

	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	n.RunFor(time.Minute)
	n.writeAll()
	n.requireAllSaved()
}

func TestLaterPeersBringNoRecordsOfAnUndoneEra(t *testing.T) {
	for name, isInvited := range map[string]bool{"invited": true, "assigned a slot": false} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4, 4, 0, disableResizes)
			restored := slices.Clone(n.peers)
			restore := n.backUpNetwork(restored)
			crashPeers(restored)
			n.addPeers(4)
			laterPeers := n.peers[4:]
			n.RunFor(30 * time.Minute)
			n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(t, err) })
			n.waitUntilHealthy(5 * time.Minute)
			require.NoError(t, n.put("undone"))

			restore()
			n.restartPeers(restored)
			n.writeWhenWritable(time.Minute)
			n.restartPeers(laterPeers)
			hasLaterMembers := func(configs []*ring.Config) bool {
				return len(slices.DeleteFunc(n.listMembers(configs[0]), func(peer *testPeer) bool { return peer.index < 4 })) >= 2
			}
			if n.RunFor(10 * time.Second); isInvited {
				restored[0].SetClientOnly(true)
				restored[1].SetClientOnly(true)
			} else {
				n.moveSlots(n.waitUntilHealthy(time.Second)[0], laterPeers[:2])
				n.RunFor(10 * time.Second)
			}
			config := n.waitUntilHealthy(10*time.Minute, hasLaterMembers)[0]
			for _, peer := range n.listMembers(config) {
				n.RunFor(2 * time.Second)
				crashPeers([]*testPeer{peer})
				n.startPeer(peer)
				_, isStored := peer.Groups.Store().Lookup(deriveKey("undone"))
				require.False(t, isStored, "peer %d stores a record of the undone era", peer.index)
			}
			n.writeWhenWritable(time.Minute)
			n.requireAllSaved()
		})
	}
}

func TestReopeningAfterARestoreDoesNotReuseTheUndoneEra(t *testing.T) {
	for _, history := range []string{"plain", "supervisor restarted", "moved"} {
		t.Run(history, func(t *testing.T) { checkEraAfterARestore(t, history) })
	}
}

func checkEraAfterARestore(t *testing.T, history string) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	if history == "moved" {
		n.restoreWholeNetwork()
		n.restartPeers(n.peers)
		n.writeWhenWritable(time.Minute)
	}
	restored := slices.Clone(n.peers)
	restore := n.backUpNetwork(restored)
	loseAndReopen := func() (era uint16) {
		if crashPeers(n.peers); history == "supervisor restarted" {
			n.restartSupervisor()
		}
		n.addPeers(4)
		n.RunFor(30 * time.Minute)
		n.supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { require.NoError(t, err) })
		return n.waitUntilHealthy(5 * time.Minute)[0].Era
	}
	undoneEra := loseAndReopen()
	restore()
	n.restartPeers(restored)
	n.writeWhenWritable(time.Minute)
	n.RunFor(time.Minute)
	require.NotEqual(t, undoneEra, loseAndReopen())
}

func TestSupervisorFromBeforeAMoveReopensInALaterEra(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, disableResizes)
	n.RunFor(2 * time.Second)
	supervisorFiles := n.supervisorDisk.Snapshot()
	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	n.writeWhenWritable(time.Minute)
	n.RunFor(time.Minute)
	reopen := func() (era uint16) {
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
	n.restartSupervisor()
	require.Greater(t, reopen(), forgottenEra)
}
