package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
)

func buildLargeDraft(index int) record.Record {
	return record.Record{Name: fmt.Sprint("file", index), Sequence: 1, Value: make([]byte, record.MaxValueSize)}
}

func TestWriteGoodputSurvivesOverload(t *testing.T) {
	countSavedWrites := func(writesPerSecond int) (savedCount int) {
		c := newCluster(t)
		writer := c.addReader(c.startGroup("*", 1, c.addMembers(10), setCommitWait))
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
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(4), setCommitWait))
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
		require.Less(t, outcome.storedAt, 2*time.Second)
	}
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
