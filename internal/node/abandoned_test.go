package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// abandonRotation returns a stopped, restored network whose lower group is peers 0 to 3. After the backup, that range
// had rotated to newMemberIndexes and one later peer. The upper group is upperIndexes.
func abandonRotation(t *testing.T, newMemberIndexes []int, upperIndexes ...int) (n *testNetwork, later *testPeer, laterValues map[string]string) {
	n, configs := startOverlappingGroups(t, upperIndexes...)
	restore := n.backUpNetwork(slices.Clone(n.peers))
	n.addPeers(1)
	later = n.peers[8]
	for slot, index := range append([]int{8}, newMemberIndexes...) {
		configs[0] = n.sendDecision(configs[0], func(next *ring.Config) {
			next.Members = slices.Clone(next.Members)
			next.Members[slot] = toMembers(n.peers)[index]
		})
		n.RunFor(10 * time.Second)
	}
	require.Equal(t, configs[0].Ref, n.waitUntilHealthy(time.Minute)[0].Ref)
	laterValues = n.saved
	restore()
	return n, later, laterValues
}

func TestRestoredPeersDoNotRecoverAnAbandonedGroupWithoutItsRecords(t *testing.T) {
	for name, laterPeerDelay := range map[string]time.Duration{"during the acceptance": 0, "after the acceptance": 70 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			n, later, laterValues := abandonRotation(t, []int{4, 5, 6}, 4, 5, 6, 7)
			n.restartPeers(n.peers[4:8])
			n.RunFor(laterPeerDelay)
			n.startPeer(later)
			n.RunFor(3 * time.Second)
			crashPeers([]*testPeer{later})
			n.RunFor(20 * time.Minute)
			for _, peer := range n.peers[4:8] {
				for _, status := range peer.Groups.Statuses() {
					require.True(t, status.Config.Prefix.IsUpperHalf(), "peer %d has joined %s", peer.index, status.Config.Ref)
				}
			}
			n.restartPeers(n.peers[:4])
			n.RunFor(2 * time.Minute)
			// A former member may have refreshed its copy from the later peer, and brings those versions back when it rejoins.
			for name, value := range laterValues {
				if result := n.get(name); result.Record != nil && string(result.Record.Value) == value {
					n.saved[name] = value
				}
			}
			n.requireAllSaved()
		})
	}
}

// Peer 4 has a slot in the abandoned lower group, and shares the upper one with two members of the restored lower group.
func TestRestoredPeerPassesNoAbandonedGroupToItsOtherGroup(t *testing.T) {
	n, later, _ := abandonRotation(t, []int{4}, 2, 3, 4, 5)
	n.restartPeers([]*testPeer{later, n.peers[4], n.peers[5]})
	n.RunFor(30 * time.Second)
	for _, index := range []int{2, 3, 0, 1, 6, 7} {
		n.startPeer(n.peers[index])
		n.RunFor(20 * time.Second)
	}
	n.RunFor(time.Minute)
	n.requireAllSaved()
	n.writeAll()
}

// The supervisor is down from the restore on, so every list is older than that.
func TestRestartedSurvivorsJoinTheirRecoveryLongAfterARestore(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, disableResizes)
	n.RunFor(20 * time.Minute)
	n.supervisorHost.Kill()
	n.restoreWholeNetwork()
	n.restartPeers(n.peers)
	n.RunFor(70 * time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Minute)[0])
	crashPeers(members)
	n.restartPeers(members[:4])
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		// Without a registration, the supervisor signs no list.
		_, isRegistration := m.(*message.Registration)
		return isRegistration
	}
	n.restartSupervisor()
	n.waitUntilHealthy(10 * time.Minute)
	n.requireAllSaved()
}
