package lookup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// startUpload writes blobCount full blobs like PutLargeValue, two at a time, and appends their errors to results.
func startUpload(c *static.Cluster, writer *static.Peer, label, blobCount int, results *[]error) {
	var putNext func()
	putNext = func() {
		blobCount--
		if blobCount < 0 {
			return
		}
		blob := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%2048d%2048d", label, blobCount)}
		writer.Client.Put(c.Owner, blob, lookup.WriteOptions{}, func(_ *record.Record, err error) {
			*results = append(*results, err)
			putNext()
		})
	}
	putNext()
	putNext()
}

func TestLargeValuesDoNotFailSmallPuts(t *testing.T) {
	slowtest.Skip(t)
	const uploadCount, blobCount = 3, 36
	for _, isLoopback := range []bool{true, false} {
		c := static.New(t)
		members := c.AddMembers(64)
		writer := c.AddReader(c.StartGroup("*", 1, members))
		if isLoopback {
			setLoopbackDelay(append(members, writer)...)
		}
		var results []error
		for label := range uploadCount {
			startUpload(c, writer, label, blobCount, &results)
		}
		var puts []*putOutcome
		for len(results) < uploadCount*blobCount {
			c.RunFor(2 * time.Second)
			puts = append(puts, startPut(c, writer, c.Owner, record.Record{Name: fmt.Sprint(len(puts))}, lookup.WriteOptions{}))
		}
		awaitPuts(c, puts...)
		for _, put := range puts {
			results = append(results, put.err)
		}
		require.NoError(t, errors.Join(results...))
	}
}

func TestConcurrentBlobsWithALifetimeTakeOneRoundTripEach(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	writer.Delay = 120 * time.Millisecond
	var outcomes []*putOutcome
	for index := range 20 {
		blob := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%4096d", index)}
		outcomes = append(outcomes, startPut(c, writer, c.Owner, blob, lookup.WriteOptions{Lifetime: time.Hour}))
	}
	awaitPuts(c, outcomes...)
	for _, outcome := range outcomes {
		require.NoError(t, outcome.err)
	}
}
