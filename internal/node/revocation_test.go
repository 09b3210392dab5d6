package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
)

func TestRevocationSurvivesHandoffs(t *testing.T) {
	n, name, isDone := startNetwork(t, 14, 7, 0), buildName(0), false
	n.client.Client.Put(ownerKey, record.Record{Kind: record.KindRevocation, Name: name}, lookup.WriteOptions{}, func(_ *record.Record, err error) { isDone = err == nil })
	require.True(t, n.RunUntil(time.Minute, func() bool { return isDone }))
	for _, member := range n.listMembers(n.listHealthyGroups()[0])[:5] {
		crashPeers([]*testPeer{member})
		n.waitUntilHealthy(5 * time.Minute)
		require.Equal(t, lookup.OutcomeDeleted, n.get(name).Classify())
	}
	require.Equal(t, record.KindRevocation, n.get(name).Record.Kind)
	require.ErrorIs(t, n.put(name), lookup.ErrRevoked)
}
