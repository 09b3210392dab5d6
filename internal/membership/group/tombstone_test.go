package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// addTombstones restarts peers with tombstoneCount more tombstones on their disks.
func (n *testNetwork) addTombstones(peers []*testPeer, tombstoneCount int) {
	records := make([]*record.Record, tombstoneCount)
	for index := range records {
		var err error
		records[index], err = record.Sign(record.Record{Name: fmt.Sprint("deleted/", index), Sequence: 1 << 48, Kind: record.KindTombstone}, n.Parameters.ID, cluster.OwnerKey)
		require.NoError(n.T, err)
	}
	n.AddRecords(peers, records)
}

func TestRangeBeyondItsCapInTombstonesKeepsWorking(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 5, 4, 0)
	members := n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])
	n.addTombstones(members, int(replica.DefaultLimits().MaxRecordCount))
	n.WaitUntilHealthy(time.Minute)
	require.NoError(t, n.Put("new"))

	// Without pushes, a member can only fetch a write that it has missed.
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isWrite := m.(*message.Write)
		return isWrite
	}
	missed, err := record.Sign(record.Record{Name: "missed", Sequence: 1}, n.Parameters.ID, cluster.OwnerKey)
	require.NoError(t, err)
	for _, member := range members[1:] {
		_, err := member.Groups.Store().Put(missed)
		require.NoError(t, err)
	}
	n.RunFor(time.Minute)
	_, isStored := members[0].Groups.Store().Lookup(missed.Key())
	require.True(t, isStored, "anti-entropy fetches the missed write")

	n.IsWithheld = nil
	members[1].Leave()
	config := n.WaitUntilHealthy(30*time.Minute, func(configs []*ring.Config) bool { return configs[0].FindSlot(members[1].Key.ID()) < 0 })[0]
	for _, member := range n.ListMembers(config) {
		require.Equal(t, replica.DefaultLimits().MaxRecordCount+cluster.RecordCount+2, member.Status().RecordCount)
	}
	require.NoError(t, n.Put("after the handoff"))
	n.RequireAllSaved()
}
