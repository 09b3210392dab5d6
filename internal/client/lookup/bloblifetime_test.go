package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestBlobWithALifetimeAsksAnotherRangeForTheTime(t *testing.T) {
	c := static.New(t)
	others := c.AddMembers(4)
	lower := c.StartGroup("0", 1, c.AddMembers(4))
	writer := c.AddReader(lower, c.StartGroup("1", 1, others))
	static.KillPeers(others)
	unsentCount := 0
	for index := range 16 {
		// A blob that is not sent has failed before its expiry, and so its range, was known.
		if len(runPut(c, writer, record.Record{Kind: record.KindBlob, Value: fmt.Append(nil, index)}, lookup.WriteOptions{Lifetime: time.Hour}).attempts) == 0 {
			unsentCount++
		}
	}
	require.Zero(t, unsentCount, "blobs got no time")
	require.NoError(t, static.Await(c, func(onDone func(error)) {
		writer.Client.GetTimeOfAnyGroup(keyspace.Key{0xff}, 0, func(_ time.Time, err error) { onDone(err) })
	}))
}

func TestBlobsWithALifetimeInAnUnavailableRangeBlockNoOtherRange(t *testing.T) {
	c := static.New(t)
	others := c.AddMembers(4)
	lower := c.StartGroup("0", 1, c.AddMembers(4))
	writer := c.AddReader(lower, c.StartGroup("1", 1, others))
	static.KillPeers(others)
	name := "pointer"
	for !lower.Config().Prefix.Contains(record.DeriveKey(c.Owner.ID(), name)) {
		name += "+"
	}
	for index := range 60 {
		startPut(c, writer, c.Owner, record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%2500d", index)}, lookup.WriteOptions{Lifetime: time.Hour})
		require.NoError(t, runPut(c, writer, record.Record{Name: name, Value: make([]byte, record.MaxValueSize)}, lookup.WriteOptions{Timeout: 4 * time.Second}).err)
	}
}

func TestLifetimeOfABlobExcludesItsWaitInTheQueue(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(7)))
	var outcomes []*putOutcome
	for index := range 25 {
		draft := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%4000d", index)}
		outcomes = append(outcomes, startPut(c, writer, c.Owner, draft, lookup.WriteOptions{Lifetime: 2 * time.Second, Timeout: time.Minute}))
	}
	awaitPuts(c, outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}

func TestExpiredBlobThatMustBeLiveIsNotSent(t *testing.T) {
	c := static.New(t)
	writer, options := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4))), lookup.WriteOptions{RequiresLive: true}
	draft := record.Record{Kind: record.KindBlob, Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() - 5)}
	writer.SetClockOffset(-time.Hour)
	for _, err := range []error{runPut(c, writer, draft, options).err, writeWith(c, writer, options, c.Sign(draft))} {
		require.ErrorIs(t, err, lookup.ErrUnavailable)
		require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	}
}
