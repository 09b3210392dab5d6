package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// These tests show the open bugs of ranges whose copy takes minutes. A low upload limit stands in for a large range.

const lowUploadLimit = 8000

// startSlowGroup returns a group that holds recordCount records of 4,000 bytes, beside spare peers. All have lowUploadLimit.
func startSlowGroup(t *testing.T, groupSize, recordCount int, adjust ...func(*ring.Timing)) (n *testNetwork, members []*testPeer) {
	n = startNetwork(t, 2*groupSize, groupSize, 0, append(adjust, cluster.DisableResizes, cluster.DisableRotation)...)
	n.RunFor(3 * n.Parameters.Timing.Heartbeat)
	members = n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	n.StoreRecords(members, recordCount, 4000)
	for _, peer := range n.Peers {
		peer.SetUploadLimit(lowUploadLimit)
	}
	return n, members
}

// replaceMembers stops former, and runs until as many newcomers vote in an active group without having its records.
func (n *testNetwork) replaceMembers(former []*testPeer) {
	n.StopPeers(former)
	n.WaitUntil(2*time.Minute, func() bool {
		partialCount := 0
		for _, peer := range n.Peers {
			if peer.Host.IsRunning() && peer.VotesPartially() {
				partialCount++
			}
		}
		return partialCount == len(former)
	})
	n.RunFor(10 * time.Second)
	require.NoError(n.T, n.Put(cluster.BuildName(0)))
}

// measureReadOutage returns the time until a new client reads the first record.
func (n *testNetwork) measureReadOutage() time.Duration {
	startedAt := n.Now()
	n.WaitUntil(30*time.Minute, func() bool { return n.Get(cluster.BuildName(0)).Err == nil })
	return n.Now() - startedAt
}

// After 90 heartbeats the survivors order another recovery, whose newcomers start from zero.
func TestKnownBugLongCopyOfARecoveryIsRestarted(t *testing.T) {
	slowtest.Skip(t)
	n, members := startSlowGroup(t, 7, 200, func(timing *ring.Timing) { timing.Heartbeat = time.Second })
	cluster.CrashPeers(members[:3])
	n.RunFor(2 * time.Minute)
	knownbug.ExpectMiss(t, "number of recoveries", n.FindMaxGeneration(), 1, 2)
	n.RequireAllSaved()
}

// Four of 7 members run, but a read needs three that have all records, and only two do.
func TestKnownBugMajorityWithNewcomersIsUnreadableUntilACopyEnds(t *testing.T) {
	slowtest.Skip(t)
	n, members := startSlowGroup(t, 7, 100)
	n.replaceMembers(members[:2])
	cluster.CrashPeers(members[2:5])
	knownbug.ExpectMiss(t, "outage of reads", n.measureReadOutage(), time.Minute, 5*time.Minute)
	n.RequireAllSaved()
}

// Six of 7 members keep their slots, but the two newcomers give no joint acknowledgement.
func TestKnownBugResignationBesideNewcomersStopsWritesUntilACopyEnds(t *testing.T) {
	slowtest.Skip(t)
	n, members := startSlowGroup(t, 7, 400)
	n.replaceMembers(members[:2])
	members[2].SetClientOnly(true)
	var maxPause time.Duration
	for savedAt, deadline := n.Now(), n.Now()+2*time.Minute; savedAt < deadline; n.RunFor(time.Second) {
		n.WaitUntil(30*time.Minute, func() bool { return n.Put(cluster.BuildName(0)) == nil })
		maxPause, savedAt = max(maxPause, n.Now()-savedAt), n.Now()
	}
	knownbug.ExpectMiss(t, "longest pause of writes", maxPause, 10*time.Second, 4*time.Minute)
	n.RequireAllSaved()
}

// Each survivor downloads the whole index of the outdated one, which has nothing newer.
func TestKnownBugOutdatedSurvivorDelaysARecovery(t *testing.T) {
	slowtest.Skip(t)
	const recordCount = 2500
	n, members := startSlowGroup(t, 16, 0)
	n.StoreRecords(members, recordCount, 1)
	n.RunFor(time.Second)
	outdated := members[:1]
	cluster.CrashPeers(outdated)
	for index := range recordCount {
		rewritten, err := record.Sign(record.Record{Name: fmt.Sprint("stored", index), Sequence: 2}, n.Parameters.ID, cluster.OwnerKey)
		require.NoError(t, err)
		for _, peer := range members[1:] {
			_, err := peer.Groups.Store().Put(rewritten)
			require.NoError(t, err)
		}
	}
	n.RunFor(time.Second)
	cluster.CrashPeers(members[1:8])
	n.RestartPeers(outdated)
	outdated[0].SetUploadLimit(lowUploadLimit)
	knownbug.ExpectMiss(t, "outage of reads", n.measureReadOutage(), time.Minute, 3*time.Minute)
	n.RequireAllSaved()
}
