package statesync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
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
