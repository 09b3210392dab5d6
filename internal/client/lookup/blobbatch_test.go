package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// An entry returns at most 8 full blobs, and starts no round for the others, so a larger batch would wait for a timeout.
func TestConcurrentReadsOfFullBlobsWaitForNoTimeout(t *testing.T) {
	const blobCount = 24
	c := static.New(t)
	members := c.AddMembers(16)
	proof := c.StartGroup("*", 1, members)
	for _, member := range members {
		member.Endpoint.SetUploadLimit(100 << 20)
	}
	measureReads := func(batchSize int) time.Duration {
		reader, startedAt := c.AddReader(proof), c.Now()
		for first := 0; first < blobCount; first += batchSize {
			pendingCount := batchSize
			for index := first; index < first+batchSize; index++ {
				blob := c.Sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: fmt.Appendf(nil, "%4096d", index)})
				c.StoreRecord(blob, members)
				reader.Client.Get(blob.Key(), lookup.GetOptions{NeedsNoQuorum: true}, func(result lookup.GetResult) {
					require.NoError(t, result.Err)
					require.Equal(t, blob.Value, result.Record.Value)
					pendingCount--
				})
			}
			require.True(t, c.RunUntil(time.Minute, func() bool { return pendingCount == 0 }))
		}
		return c.Now() - startedAt
	}
	require.LessOrEqual(t, measureReads(blobCount), measureReads(8))
}
