package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

func (n *testNetwork) publishRecord(r *record.Record) (err error) {
	isDone := false
	n.client.Client.Write([]*record.Record{r}, lookup.WriteOptions{Timeout: 20 * time.Second}, func(result error) { err, isDone = result, true })
	require.True(n.t, n.RunUntil(time.Minute, func() bool { return isDone }))
	return err
}

// The failed record reaches two members, and replaces the saved one because of its higher hash.
func TestRivalOfASavedRecordIsNotReportedAsSavedByNewMembers(t *testing.T) {
	n := startNetwork(t, 24, 7, 0, shortenLists, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	var rivals []*record.Record
	for _, value := range []string{"a", "b"} {
		r, err := record.Sign(record.Record{Name: "pointer", Sequence: 7, Value: []byte(value)}, n.parameters.ID, ownerKey)
		require.NoError(t, err)
		rivals = append(rivals, r)
	}
	slices.SortFunc(rivals, func(a, b *record.Record) int { return a.Version().Compare(b.Version()) })
	require.NoError(t, n.publishRecord(rivals[0]))
	members := n.listMembers(n.waitUntilHealthy(time.Minute)[0])
	n.addRecords(members[len(members)-2:], rivals[1:])
	for _, member := range members {
		crashPeers([]*testPeer{member})
		n.waitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].FindSlot(member.key.ID()) < 0 })
	}
	require.Equal(t, rivals[1].Value, n.get("pointer").Record.Value)
	require.ErrorIs(t, n.publishRecord(rivals[1]), lookup.ErrSuperseded, "two records with one sequence were saved")
}
