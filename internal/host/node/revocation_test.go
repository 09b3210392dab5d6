package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster"
)

func TestRevocationSurvivesHandoffs(t *testing.T) {
	n, name, isDone := startNetwork(t, 14, 7, 0), cluster.BuildName(0), false
	n.Client.Client.Put(cluster.OwnerKey, record.Record{Kind: record.KindRevocation, Name: name}, lookup.WriteOptions{}, func(_ *record.Record, err error) { isDone = err == nil })
	require.True(t, n.RunUntil(time.Minute, func() bool { return isDone }))
	for _, member := range n.ListMembers(n.ListHealthyGroups()[0])[:5] {
		cluster.CrashPeers([]*testPeer{member})
		n.WaitUntilHealthy(5 * time.Minute)
		require.Equal(t, lookup.OutcomeDeleted, n.Get(name).Classify())
	}
	require.Equal(t, record.KindRevocation, n.Get(name).Record.Kind)
	require.ErrorIs(t, n.Put(name), lookup.ErrRevoked)
}
