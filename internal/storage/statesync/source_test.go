package statesync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

// Each reply covers a part of the range, so a source vouches only for the least that any reply claims.
func TestComparisonReportsTheLowestStateOfItsSource(t *testing.T) {
	for _, states := range [][2]uint8{{statesync.SourceRestarted, statesync.SourceRunning}, {statesync.SourceRunning, statesync.SourceRestarted}} {
		g, replyCount := syncgroup.New(t, 1), 0
		source := g.AddPeer(syncgroup.SignRecords(t, 500, 1, 0)...)
		source.EditReply = func(_, reply message.Message) message.Message {
			reply.(*message.Summary).SourceState = states[min(replyCount, 1)]
			replyCount++
			return reply
		}
		difference, err := runComparison(g, g.AddPeer(), source, statesync.Comparison{})
		require.NoError(t, err)
		require.Greater(t, replyCount, 1)
		require.EqualValues(t, statesync.SourceRestarted, difference.SourceState)
	}
}

// The first reply was lost, and the source has acknowledged a write and frozen before the request is repeated.
func TestSnapshotKeepsTheStateOfItsSource(t *testing.T) {
	g := syncgroup.New(t, 1)
	source, local := g.AddPeer(), g.AddPeer()
	requestState := func() (sourceState uint8) {
		request := &message.SummaryRequest{SymbolEnd: 1}
		rpc.Call(local.Transport, source.Contact, request, rpc.CallOptions{}, func(summary *message.Summary, err error) {
			require.NoError(t, err)
			sourceState = summary.SourceState
		})
		g.RunFor(time.Second)
		return sourceState
	}
	source.SourceState = statesync.SourceRefused
	requestState()
	syncgroup.PutRecords(peers{source}, syncgroup.SignRecords(t, 1, 1, 0)...)
	source.SourceState = statesync.SourceRunning
	require.EqualValues(t, statesync.SourceRefused, requestState())
}
