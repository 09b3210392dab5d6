package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// These tests show the open bugs that let a range grow without a limit.

func TestKnownBugNewMemberCopiesTombstonesOfAnyAge(t *testing.T) {
	slowtest.Skip(t)
	const tombstoneAge = 5 * 365 * 24 * time.Hour
	n := startNetwork(t, 5, 4, 0)
	n.addTombstones(n.ListMembers(n.WaitUntilHealthy(time.Minute)[0]), 100)
	n.WaitUntilHealthy(time.Minute)
	n.SupervisorHost.SetClockOffset(tombstoneAge)
	for _, peer := range n.Peers {
		peer.Host.SetClockOffset(tombstoneAge)
	}
	n.RunFor(7 * time.Hour)
	previous := n.WaitUntilHealthy(time.Minute)[0]
	leaving := n.ListMembers(previous)[0]
	leaving.Leave()
	config := n.WaitUntilHealthy(30*time.Minute, func(configs []*ring.Config) bool { return configs[0].FindSlot(leaving.Key.ID()) < 0 })[0]
	newMember := n.ListSparePeers(previous)[0]
	require.Contains(t, n.ListMembers(config), newMember)
	knownbug.ExpectMiss(t, "stored keys", newMember.Status().RecordCount, cluster.RecordCount, cluster.RecordCount+100)
}

// In a recovery, any one survivor may be the last honest holder of a saved write.
func TestKnownBugOneSurvivorAddsAnyNumberOfRecordsInARecovery(t *testing.T) {
	slowtest.Skip(t)
	const injectedCount = 4000
	n := startNetwork(t, 14, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	colluder, honest := members[3:4], members[4]
	n.StoreRecords(colluder, injectedCount, 0)
	n.RunFor(5 * time.Minute)
	require.EqualValues(t, cluster.RecordCount, honest.Status().RecordCount, "before the recovery")
	cluster.CrashPeers(members[:3])
	n.WaitUntilHealthy(5 * time.Minute)
	knownbug.ExpectMiss(t, "stored keys", honest.Status().RecordCount, injectedCount-1, cluster.RecordCount+injectedCount)
}
