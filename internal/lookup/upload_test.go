package lookup

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
)

// startUpload writes blobCount full blobs like PutLargeValue, two at a time, and appends their errors to results.
func (c *cluster) startUpload(writer *testPeer, label, blobCount int, results *[]error) {
	var putNext func()
	putNext = func() {
		if blobCount--; blobCount < 0 {
			return
		}
		blob := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%2048d%2048d", label, blobCount)}
		writer.client.Put(c.owner, blob, WriteOptions{}, func(_ *record.Record, err error) {
			*results = append(*results, err)
			putNext()
		})
	}
	putNext()
	putNext()
}

func TestLargeValuesDoNotFailSmallPuts(t *testing.T) {
	const uploadCount, blobCount = 3, 36
	for _, isLoopback := range []bool{true, false} {
		c := newCluster(t)
		members := c.addMembers(64)
		writer := c.addReader(c.startGroup("*", 1, members))
		if isLoopback {
			setLoopbackDelay(append(members, writer)...)
		}
		var results []error
		for label := range uploadCount {
			c.startUpload(writer, label, blobCount, &results)
		}
		var puts []*putOutcome
		for len(results) < uploadCount*blobCount {
			c.RunFor(2 * time.Second)
			puts = append(puts, c.startPut(writer, c.owner, record.Record{Name: fmt.Sprint(len(puts))}, WriteOptions{}))
		}
		c.awaitPuts(puts...)
		for _, put := range puts {
			results = append(results, put.err)
		}
		require.NoError(t, errors.Join(results...))
	}
}

func TestConcurrentBlobsWithALifetimeTakeOneRoundTripEach(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	writer.delay = 120 * time.Millisecond
	var outcomes []*putOutcome
	for index := range 20 {
		blob := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%4096d", index)}
		outcomes = append(outcomes, c.startPut(writer, c.owner, blob, WriteOptions{Lifetime: time.Hour}))
	}
	c.awaitPuts(outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}
