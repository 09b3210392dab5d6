package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/client/writequeue"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func buildLargeDraft(index int) record.Record {
	return record.Record{Name: fmt.Sprint("file", index), Sequence: 1, Value: make([]byte, record.MaxValueSize)}
}

func TestWriteGoodputSurvivesOverload(t *testing.T) {
	slowtest.Skip(t)
	countSavedWrites := func(writesPerSecond int) (savedCount int) {
		c := static.New(t)
		writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(10)))
		var outcomes []*putOutcome
		for index := range 25 * writesPerSecond {
			outcomes = append(outcomes, startPut(c, writer, c.Owner, buildLargeDraft(index), lookup.WriteOptions{}))
			c.RunFor(time.Second / time.Duration(writesPerSecond))
		}
		awaitPuts(c, outcomes...)
		for _, outcome := range outcomes[10*writesPerSecond : 20*writesPerSecond] {
			if outcome.err == nil {
				savedCount++
			}
		}
		return savedCount
	}
	require.Equal(t, 50, countSavedWrites(5))
	require.GreaterOrEqual(t, countSavedWrites(100), 50)
}

func TestBulkWritesDelayNeitherOtherOwnersNorLaterWrites(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	var bulk []*putOutcome
	for index := range 900 {
		blob := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%4096d", index)}
		bulk = append(bulk, startPut(c, writer, c.Owner, blob, lookup.WriteOptions{}), startPut(c, writer, static.MakeKey(7000), buildLargeDraft(index), lookup.WriteOptions{}))
	}
	c.RunFor(2 * time.Second)
	during := runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{})
	awaitPuts(c, bulk...)
	for _, outcome := range []*putOutcome{during, runPut(c, writer, record.Record{Name: "presence"}, lookup.WriteOptions{})} {
		require.NoError(t, outcome.err)
		require.Less(t, outcome.doneAt, 2*time.Second)
	}
}

func TestPutsThatWaitOutAnOutageAreSaved(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(10)))
	c.LossShare = 1
	var outcomes []*putOutcome
	for index := range 100 {
		outcomes = append(outcomes, startPut(c, writer, c.Owner, record.Record{Name: fmt.Sprint(index), Value: make([]byte, 1000)}, lookup.WriteOptions{Timeout: 2 * time.Minute}))
	}
	c.RunFor(55 * time.Second)
	c.LossShare = 0
	awaitPuts(c, outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}

func TestWritesOfAnUnavailableRangeCostNoRouteLookupForEachOtherWrite(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	members := c.AddMembers(8)
	lower, upper := c.StartGroup("0", 1, members[:4]), c.StartGroup("1", 1, members[4:])
	static.KillPeers(members[:4])
	writer, lookupCount := c.AddReader(lower, upper), 0
	writer.Client.SetWriteQueue(writequeue.New(writer, writer.Endpoint, func(key keyspace.Key) *ring.Proof {
		lookupCount++
		return writer.Router.Find(key)
	}))
	const putCount = 1200
	var healthy []*putOutcome
	for index := range putCount {
		draft := record.Record{Name: fmt.Sprint(index), Value: make([]byte, 1000)}
		if outcome := startPut(c, writer, c.Owner, draft, lookup.WriteOptions{Timeout: time.Minute}); upper.Config().Prefix.Contains(record.DeriveKey(c.Owner.ID(), draft.Name)) {
			healthy = append(healthy, outcome)
		}
	}
	startedAt := c.Now()
	awaitPuts(c, healthy...)
	for _, outcome := range healthy {
		require.NoError(t, outcome.err)
	}
	require.Less(t, lookupCount, putCount*(2+int((c.Now()-startedAt)/time.Second)), "each write looks its route up at most once a second")
}

func TestUnavailableRangeDoesNotBlockWritesToOthers(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(8)
	lower, upper := c.StartGroup("0", 1, members[:4]), c.StartGroup("1", 1, members[4:])
	static.KillPeers(members[:4])
	writer := c.AddReader(lower, upper)
	var healthy record.Record
	for index := range 400 {
		if draft := buildLargeDraft(index); lower.Config().Prefix.Contains(record.DeriveKey(c.Owner.ID(), draft.Name)) {
			startPut(c, writer, c.Owner, draft, lookup.WriteOptions{})
		} else {
			healthy = draft
		}
	}
	require.NoError(t, runPut(c, writer, healthy, lookup.WriteOptions{Timeout: 3 * time.Second}).err)
}
