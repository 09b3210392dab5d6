package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

func TestBatchOfTombstonesLeavesNoDebtAtTheCap(t *testing.T) {
	const batchSize = 8
	f, limits := newFixture(t), DefaultLimits()
	limits.MaxRecordCount, limits.KeyRate.Burst = 256, 16
	f.voter.SetLimits(limits)
	keyCount := 0
	// The flood pays any work, so only the cap refuses it.
	floodUntilRefused := func() {
		for f.voter.quota.computeFill(f.voter.env.Now(), f.voter.store, keyspace.Prefix{}, batchSize) < 1 {
			planned := change{newKeyCount: batchSize}
			for range batchSize {
				keyCount++
				planned.records = append(planned.records, f.sign(record.Record{Name: fmt.Sprint("flood", keyCount), Sequence: 1, Kind: record.KindTombstone}))
			}
			require.Equal(t, message.VoteSaved, f.voter.applyChange(Membership{Config: new(ring.Config)}, planned))
		}
	}
	const intervalCount = 5 * batchSize
	for index := range intervalCount {
		floodUntilRefused()
		f.RunFor(limits.KeyRate.Interval + time.Millisecond)
		require.Equal(t, message.VoteNeedsWork, f.voteOnOtherOwner(record.Record{Name: "later", Sequence: 1}), "interval %d", index)
	}
	require.InDelta(t, limits.MaxRecordCount+intervalCount, keyCount, batchSize)
}
