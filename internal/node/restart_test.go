package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

func TestRestartedMembersStoreNoWriteUntilAQuorumHasCaughtUp(t *testing.T) {
	n := startNetwork(t, 10, 10, 0)
	n.RunFor(time.Minute)
	// These four serve as sources, but cannot catch up themselves.
	late := n.peers[:4]
	n.isCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary && slices.Contains(late, peer)
	}
	crashPeers(n.peers)
	n.restartPeers(n.peers)
	n.RunFor(8 * time.Second)
	n.client.Client.Put(ownerKey, record.Record{Name: "unsaved"}, lookup.WriteOptions{Timeout: 3 * time.Second}, func(*record.Record, error) {})
	n.RunFor(4 * time.Second)
	for _, peer := range n.peers[len(late):] {
		require.Equal(t, "active", peer.Groups.Statuses()[0].State)
		require.EqualValues(t, recordCount, peer.Status().RecordCount)
	}

	n.isCallDropped = nil
	crashPeers(late)
	n.restartPeers(late)
	resumedAt := n.Now()
	n.writeAll()
	// The announcements end the wait, before its timeout.
	require.Less(t, n.Now()-resumedAt, 11*time.Second)
}
