package statesync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

func TestCopyEndsDespiteRejectedRecords(t *testing.T) {
	g := syncgroup.New(t, 1)
	sources, learner := g.AddPeers(2, syncgroup.SignRecords(t, 1, 1, 10)...), g.AddPeer()
	learner.RejectsRecords = true
	runCopy(g, learner, sources)
	require.Zero(t, learner.CountRecords())
}

func TestMergeAsksAnotherSourceAfterAFailedFetch(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 1, 1, 10)
	sources, member := g.AddPeers(2, records...), g.AddPeer()
	syncgroup.ReplaceReplies[*message.RecordBatchRequest](sources[:1], &message.RecordBatch{})
	runMerge(g, member, describeMerge(sources))
	member.RequireHolds(records...)
}
