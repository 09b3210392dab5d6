package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

func TestBlobWithALifetimeAsksAnotherRangeForTheTime(t *testing.T) {
	c := newCluster(t)
	others := c.addMembers(4)
	lower := c.startGroup("0", 1, c.addMembers(4))
	writer := c.addReader(lower, c.startGroup("1", 1, others))
	killPeers(others)
	unsentCount := 0
	for index := range 16 {
		// A blob that is not sent has failed before its expiry, and so its range, was known.
		if len(c.runPut(writer, record.Record{Kind: record.KindBlob, Value: fmt.Append(nil, index)}, WriteOptions{Lifetime: time.Hour}).attempts) == 0 {
			unsentCount++
		}
	}
	require.Zero(t, unsentCount, "blobs got no time")
	require.NoError(t, await(c, func(onDone func(error)) {
		writer.client.GetTimeOfAnyGroup(keyspace.Key{0xff}, 0, 0, func(_ time.Time, err error) { onDone(err) })
	}))
}

func TestBlobsWithALifetimeInAnUnavailableRangeBlockNoOtherRange(t *testing.T) {
	c := newCluster(t)
	others := c.addMembers(4)
	lower := c.startGroup("0", 1, c.addMembers(4))
	writer := c.addReader(lower, c.startGroup("1", 1, others))
	killPeers(others)
	name := c.findNameApartFromBallot(lower.Config().Prefix, "pointer")
	for index := range 60 {
		c.startPut(writer, c.owner, record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%2500d", index)}, WriteOptions{Lifetime: time.Hour})
		require.NoError(t, c.runPut(writer, record.Record{Name: name, Value: make([]byte, record.MaxValueSize)}, WriteOptions{Timeout: 4 * time.Second}).err)
	}
}

func TestLifetimeOfABlobExcludesItsWaitInTheQueue(t *testing.T) {
	c := newCluster(t)
	writer := c.addReader(c.startGroup("*", 1, c.addMembers(7)))
	var outcomes []*putOutcome
	for index := range 25 {
		draft := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%4000d", index)}
		outcomes = append(outcomes, c.startPut(writer, c.owner, draft, WriteOptions{Lifetime: 2 * time.Second, Timeout: time.Minute}))
	}
	c.awaitPuts(outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}
