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

func TestFloodOfTombstonesLeavesOneNewKeyInEachInterval(t *testing.T) {
	f, limits := newFixture(t), DefaultLimits()
	limits.MaxRecordCount, limits.KeyRate.Burst = 256, 16
	f.voter.SetLimits(limits)
	// The flood has paid its work, so it bypasses the check.
	addKey := func(name string) {
		tombstone := f.sign(record.Record{Name: name, Sequence: 1, Kind: record.KindTombstone})
		planned := change{records: []*record.Record{tombstone}, newKeyCount: 1}
		require.Equal(t, message.VoteSaved, f.voter.applyChange(Membership{Config: new(ring.Config)}, planned))
	}
	for index := range limits.MaxRecordCount {
		addKey(fmt.Sprint("flood", index))
	}
	for index := range 3 {
		draft := record.Record{Name: fmt.Sprint("later", index), Sequence: 1}
		require.Equal(t, message.VoteFull, f.voteOnOtherOwner(draft))
		f.RunFor(limits.KeyRate.Interval + time.Millisecond)
		require.Equal(t, message.VoteNeedsWork, f.voteOnOtherOwner(draft), "interval %d", index)
		addKey(draft.Name + " by another client")
	}
}

func TestHeadersLimitTheRateOfNewKeysButFillNoRangeBelowTheirCap(t *testing.T) {
	f, limits := newFixture(t), DefaultLimits()
	limits.MaxRecordCount, limits.MaxByteCount, limits.KeyRate.Burst = 64, 16<<10, 16
	f.voter.SetLimits(limits)
	for index := range 5 * limits.MaxRecordCount {
		draft := record.Record{Name: fmt.Sprint(index), Sequence: 1, ExpiresAt: index % 2, Value: []byte("value")}
		require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(draft), "key %d", index)
		if draft.ExpiresAt == 0 {
			require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(record.Record{Name: draft.Name, Sequence: 2, Kind: record.KindTombstone}))
		}
		f.voter.store.PruneExpired(1)
		f.RunFor(limits.KeyRate.Interval)
	}

	var status message.VoteStatus
	for index := range limits.KeyRate.Burst {
		status = f.voteOnOtherOwner(record.Record{Name: fmt.Sprint("flood", index), Sequence: 1, Kind: record.KindTombstone})
	}
	require.Equal(t, message.VoteNeedsWork, status)
	f.voter.quota.chargeKeys(f.voter.env.Now(), f.voter.store, keyspace.Prefix{}, limits.KeyRate.Burst)
	draft := record.Record{Name: "later", Sequence: 1}
	require.Equal(t, message.VoteFull, f.voteOnOtherOwner(draft))
	f.RunFor(2 * time.Duration(limits.KeyRate.Burst) * limits.KeyRate.Interval)
	require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(draft))
}

func TestRangeAtItsHeaderCapRefusesOnlyNewNames(t *testing.T) {
	f, limits := newFixture(t), DefaultLimits()
	limits.MaxHeaderCount = 64
	f.voter.SetLimits(limits)
	for index := range limits.MaxHeaderCount {
		require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(record.Record{Name: fmt.Sprint(index), Sequence: 2, Kind: record.KindTombstone}))
	}
	f.RunFor(24 * time.Hour)
	require.Equal(t, message.VoteFull, f.voteOnOtherOwner(record.Record{Name: "new", Sequence: 1}))
	vote, _ := f.voteOn(f.buildPromise(f.signValue("new", 1), record.RolePromise), message.WriteTerms{})
	require.Equal(t, message.VoteFull, vote.Status)
	require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("message")}))
	require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(record.Record{Name: "0", Sequence: 3, Value: []byte("reused")}))
}

func TestPromisesAndFencesOfExistingNamesDoNotTakeARangeToItsCap(t *testing.T) {
	f, limits := newFixture(t), DefaultLimits()
	limits.MaxRecordCount, limits.KeyRate.Burst = 256, 16
	f.voter.SetLimits(limits)
	for role := range record.RoleCount {
		for index := range limits.MaxRecordCount / 2 {
			name := fmt.Sprint("flood", index)
			r := f.sign(record.Record{Name: name, Sequence: 1 + uint64(role), Kind: record.KindTombstone})
			if role != record.RoleRecord {
				r = f.buildPromise(r, role)
			}
			vote, _ := f.voteOn(r, message.WriteTerms{})
			require.Equal(t, message.VoteSaved, vote.Status, "role %d of name %d", role, index)
		}
	}
	// The flood has paid no work, so another owner must be able to add more than the burst of a range at its cap.
	for index := range 2 * limits.KeyRate.Burst {
		fill := f.voter.quota.computeFill(f.voter.env.Now(), f.voter.store, keyspace.Prefix{}, 1)
		require.Less(t, fill, 0.7, "key %d", index)
		planned := change{records: []*record.Record{f.signValue(fmt.Sprint("later", index), 1)}, newKeyCount: 1}
		require.Equal(t, message.VoteSaved, f.voter.applyChange(Membership{Config: new(ring.Config)}, planned))
	}
}
