package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

func TestRestartedMembersStoreNoWriteUntilAQuorumHasCaughtUp(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.RunFor(time.Minute)
	// These four serve as sources, but cannot catch up themselves.
	late := n.Peers[:4]
	n.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && slices.Contains(late, peer)
	}
	cluster.CrashPeers(n.Peers)
	n.RestartPeers(n.Peers)
	n.RunFor(8 * time.Second)
	n.Client.Client.Put(cluster.OwnerKey, record.Record{Name: "unsaved"}, lookup.WriteOptions{Timeout: 3 * time.Second}, func(*record.Record, error) {})
	n.RunFor(4 * time.Second)
	for _, peer := range n.Peers[len(late):] {
		require.Equal(t, "active", peer.Groups.Statuses()[0].State)
		entryCount, _ := peer.Groups.Store().Usage(keyspace.Prefix{})
		require.EqualValues(t, cluster.RecordCount, entryCount, "the member has stored the record or its promise")
	}

	n.IsCallDropped = nil
	cluster.CrashPeers(late)
	n.RestartPeers(late)
	resumedAt := n.Now()
	n.WriteAll()
	// The announcements end the wait, before its timeout.
	require.Less(t, n.Now()-resumedAt, 11*time.Second)
}
