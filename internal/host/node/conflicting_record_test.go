package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
)

func (n *testNetwork) publishRecord(r *record.Record) (err error) {
	isDone := false
	n.Client.Client.Write([]*record.Record{r}, lookup.WriteOptions{Timeout: 20 * time.Second}, func(result error) { err, isDone = result, true })
	require.True(n.T, n.RunUntil(time.Minute, func() bool { return isDone }))
	return err
}

// The conflicting record would replace the saved record because of its higher hash. The failed write has left only its promise.
func TestNewMembersKnowTheSavedAndTheFailedWritesOfTheirPredecessors(t *testing.T) {
	n := startNetwork(t, 24, 7, 0, cluster.ShortenLists, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	var conflicts []*record.Record
	for _, value := range []string{"a", "b"} {
		r, err := record.Sign(record.Record{Name: "pointer", Sequence: 7, Value: []byte(value)}, n.Parameters.ID, cluster.OwnerKey)
		require.NoError(t, err)
		conflicts = append(conflicts, r)
	}
	slices.SortFunc(conflicts, func(a, b *record.Record) int { return a.Version().Compare(b.Version()) })
	require.NoError(t, n.publishRecord(conflicts[0]))
	members := n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])
	require.ErrorIs(t, n.publishRecord(conflicts[1]), lookup.ErrSuperseded)
	failed, err := record.Sign(record.Record{Name: "other", Sequence: 1 << 51}, n.Parameters.ID, cluster.OwnerKey)
	require.NoError(t, err)
	promise, err := failed.BuildPromise(n.Parameters.ID, record.RolePromise, 0)
	require.NoError(t, err)
	n.AddRecords(members[:5], []*record.Record{promise})
	for _, member := range members {
		cluster.CrashPeers([]*testPeer{member})
		n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].FindSlot(member.Key.ID()) < 0 })
	}
	require.ErrorIs(t, n.publishRecord(conflicts[1]), lookup.ErrSuperseded, "two records with one sequence were saved")
	require.Equal(t, conflicts[0].Value, n.Get("pointer").Record.Value)
	require.NoError(t, n.Put("other"))
	require.Greater(t, n.Get("other").Record.Sequence, failed.Sequence)
}
