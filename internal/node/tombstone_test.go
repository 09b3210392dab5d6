package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/replica"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
)

// addTombstones restarts peers with tombstoneCount more tombstones on their disks.
func (n *testNetwork) addTombstones(peers []*testPeer, tombstoneCount int) {
	records := make([]*record.Record, tombstoneCount)
	for index := range records {
		var err error
		records[index], err = record.Sign(record.Record{Name: fmt.Sprint("deleted/", index), Sequence: 1 << 48, Kind: record.KindTombstone}, n.parameters.ID, ownerKey)
		require.NoError(n.t, err)
	}
	n.addRecords(peers, records)
}

// addRecords restarts peers with records on their disks.
func (n *testNetwork) addRecords(peers []*testPeer, records []*record.Record) {
	crashPeers(peers)
	for _, peer := range peers {
		host := n.AddHost("loader", n.makeAddress(1000))
		peer.disk.SetEnv(host)
		peerStore, err := store.Open(peer.disk)
		require.NoError(n.t, err)
		for chunk := range slices.Chunk(records, 4096) {
			for _, r := range chunk {
				_, err := peerStore.Put(r)
				require.NoError(n.t, err)
			}
			isDurable := false
			peerStore.Sync(func() { isDurable = true })
			require.True(n.t, n.RunUntil(time.Minute, func() bool { return isDurable }))
		}
		host.Kill()
	}
	n.restartPeers(peers)
}

func TestRangeBeyondItsCapInTombstonesKeepsWorking(t *testing.T) {
	n := startNetwork(t, 5, 4, 0)
	members := n.listMembers(n.waitUntilHealthy(time.Minute)[0])
	n.addTombstones(members, int(replica.DefaultLimits().MaxRecordCount))
	n.waitUntilHealthy(time.Minute)
	require.NoError(t, n.put("new"))

	// Without pushes, a member can only fetch a write that it has missed.
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		_, isWrite := m.(*message.Write)
		return isWrite
	}
	missed, err := record.Sign(record.Record{Name: "missed", Sequence: 1}, n.parameters.ID, ownerKey)
	require.NoError(t, err)
	for _, member := range members[1:] {
		_, err := member.Groups.Store().Put(missed)
		require.NoError(t, err)
	}
	n.RunFor(time.Minute)
	_, isStored := members[0].Groups.Store().Lookup(missed.Key())
	require.True(t, isStored, "anti-entropy fetches the missed write")

	n.isWithheld = nil
	members[1].Leave()
	config := n.waitUntilHealthy(30*time.Minute, func(configs []*ring.Config) bool { return configs[0].FindSlot(members[1].key.ID()) < 0 })[0]
	for _, member := range n.listMembers(config) {
		require.Equal(t, replica.DefaultLimits().MaxRecordCount+recordCount+2, member.Status().RecordCount)
	}
	require.NoError(t, n.put("after the handoff"))
	n.requireAllSaved()
}
