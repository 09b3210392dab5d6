package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup/writequeue"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

func buildLargeDraft(index int) record.Record {
	return record.Record{Name: fmt.Sprint("file", index), Sequence: 1, Value: make([]byte, record.MaxValueSize)}
}

func TestWriteGoodputSurvivesOverload(t *testing.T) {
	countSavedWrites := func(writesPerSecond int) (savedCount int) {
		c := newCluster(t)
		writer := c.addReader(c.startGroup("*", 1, c.addMembers(10)))
		var outcomes []*putOutcome
		for index := range 25 * writesPerSecond {
			outcomes = append(outcomes, c.startPut(writer, c.owner, buildLargeDraft(index), WriteOptions{}))
			c.RunFor(time.Second / time.Duration(writesPerSecond))
		}
		c.awaitPuts(outcomes...)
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
	c := newCluster(t)
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(4)))
	var bulk []*putOutcome
	for index := range 900 {
		blob := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%4096d", index)}
		bulk = append(bulk, c.startPut(writer, c.owner, blob, WriteOptions{}), c.startPut(writer, makeKey(7000), buildLargeDraft(index), WriteOptions{}))
	}
	c.RunFor(2 * time.Second)
	during := c.runPut(writer, record.Record{Name: "presence"}, WriteOptions{})
	c.awaitPuts(bulk...)
	for _, outcome := range []*putOutcome{during, c.runPut(writer, record.Record{Name: "presence"}, WriteOptions{})} {
		require.NoError(t, outcome.err)
		require.Less(t, outcome.doneAt, 2*time.Second)
	}
}

func TestPutsThatWaitOutAnOutageAreSaved(t *testing.T) {
	c := newCluster(t)
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(10)))
	c.lossShare = 1
	var outcomes []*putOutcome
	for index := range 100 {
		outcomes = append(outcomes, c.startPut(writer, c.owner, record.Record{Name: fmt.Sprint(index), Value: make([]byte, 1000)}, WriteOptions{Timeout: 2 * time.Minute}))
	}
	c.RunFor(55 * time.Second)
	c.lossShare = 0
	c.awaitPuts(outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}

func TestWritesOfAnUnavailableRangeCostNoRouteLookupForEachOtherWrite(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(8)
	lower, upper := c.startGroup("0", 1, members[:4]), c.startGroup("1", 1, members[4:])
	killPeers(members[:4])
	writer, lookupCount := c.addReader(lower, upper), 0
	writer.client.writes = writequeue.New(writer, writer.endpoint, func(key keyspace.Key) *ring.Proof {
		lookupCount++
		return writer.router.Find(key)
	})
	const putCount = 1200
	var healthy []*putOutcome
	for index := range putCount {
		draft := record.Record{Name: fmt.Sprint(index), Value: make([]byte, 1000)}
		if outcome := c.startPut(writer, c.owner, draft, WriteOptions{Timeout: time.Minute}); upper.Config().Prefix.Contains(record.DeriveKey(c.owner.ID(), draft.Name)) {
			healthy = append(healthy, outcome)
		}
	}
	startedAt := c.Now()
	c.awaitPuts(healthy...)
	for _, outcome := range healthy {
		require.NoError(t, outcome.err)
	}
	require.Less(t, lookupCount, putCount*(2+int((c.Now()-startedAt)/time.Second)), "each write looks its route up at most once a second")
}

func TestUnavailableRangeDoesNotBlockWritesToOthers(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(8)
	lower, upper := c.startGroup("0", 1, members[:4]), c.startGroup("1", 1, members[4:])
	killPeers(members[:4])
	writer := c.addReader(lower, upper)
	var healthy record.Record
	for index := range 400 {
		if draft := buildLargeDraft(index); lower.Config().Prefix.Contains(record.DeriveKey(c.owner.ID(), draft.Name)) {
			c.startPut(writer, c.owner, draft, WriteOptions{})
		} else {
			healthy = draft
		}
	}
	require.NoError(t, c.runPut(writer, healthy, WriteOptions{Timeout: 3 * time.Second}).err)
}
