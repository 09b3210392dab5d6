package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// These tests show the open bugs that let a range grow without a limit.

func TestKnownBugNewMemberCopiesTombstonesOfAnyAge(t *testing.T) {
	const tombstoneAge = 5 * 365 * 24 * time.Hour
	n := startNetwork(t, 5, 4, 0)
	n.addTombstones(n.listMembers(n.waitUntilHealthy(time.Minute)[0]), 100)
	n.waitUntilHealthy(time.Minute)
	n.supervisorHost.SetClockOffset(tombstoneAge)
	for _, peer := range n.peers {
		peer.host.SetClockOffset(tombstoneAge)
	}
	n.RunFor(7 * time.Hour)
	previous := n.waitUntilHealthy(time.Minute)[0]
	leaving := n.listMembers(previous)[0]
	leaving.Leave()
	config := n.waitUntilHealthy(30*time.Minute, func(configs []*ring.Config) bool { return configs[0].FindSlot(leaving.key.ID()) < 0 })[0]
	newMember := n.listSparePeers(previous)[0]
	require.Contains(t, n.listMembers(config), newMember)
	knownbug.ExpectFailure(t, "stored keys", func(t require.TestingT) {
		require.LessOrEqual(t, newMember.Status().RecordCount, uint64(recordCount), "stored keys")
	})
}

// In a recovery, any one survivor may be the last honest holder of a saved write.
func TestKnownBugOneSurvivorAddsAnyNumberOfRecordsInARecovery(t *testing.T) {
	const injectedCount = 4000
	n := startNetwork(t, 14, 7, 0, disableResizes, disableRotation)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	colluder, honest := members[3:4], members[4]
	n.storeRecords(colluder, injectedCount, 0)
	n.RunFor(5 * time.Minute)
	require.EqualValues(t, recordCount, honest.Status().RecordCount, "before the recovery")
	crashPeers(members[:3])
	n.waitUntilHealthy(5 * time.Minute)
	knownbug.ExpectFailure(t, "stored keys", func(t require.TestingT) {
		require.Less(t, honest.Status().RecordCount, uint64(injectedCount), "stored keys")
	})
}
