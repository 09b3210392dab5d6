package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
)

func TestRevocationSurvivesHandoffsAndIsCertified(t *testing.T) {
	n, name, isDone := startCertifiedNetwork(t), buildName(0), false
	n.client.Client.Put(ownerKey, record.Record{Kind: record.KindRevocation, Name: name}, lookup.WriteOptions{}, func(_ *record.Record, err error) { isDone = err == nil })
	require.True(t, n.RunUntil(time.Minute, func() bool { return isDone }))
	for _, member := range n.listMembers(n.listHealthyGroups()[0])[:5] {
		crashPeers([]*testPeer{member})
		n.waitUntilHealthy(5 * time.Minute)
		require.Equal(t, lookup.OutcomeDeleted, n.get(name).Classify())
	}
	result, counts := n.readWithCounts(name, lookup.GetOptions{})
	require.Equal(t, record.KindRevocation, result.Record.Kind)
	require.Equal(t, lookup.CertifiedCounts{Answered: 1}, counts)
	require.ErrorIs(t, n.put(name), lookup.ErrRevoked)
}
