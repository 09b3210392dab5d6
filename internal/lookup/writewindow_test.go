package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
)

func TestWriteWithAnExpiryDoesNotWaitBehindQueuedReads(t *testing.T) {
	c := newCluster(t)
	writer, readCount := c.addReader(c.startGroup("*", 1, c.addMembers(4))), 0
	const batchSize = 1000
	for index := range batchSize {
		writer.client.Get(record.DeriveKey(c.owner.ID(), fmt.Sprint(index)), GetOptions{Timeout: time.Minute}, func(GetResult) { readCount++ })
	}
	c.RunFor(time.Millisecond)
	isSaved := false
	expiring := c.sign(record.Record{Name: "expiring", Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() + 3600)})
	writer.client.Write([]*record.Record{expiring}, WriteOptions{}, func(err error) { isSaved = err == nil })
	require.True(t, c.RunUntil(time.Minute, func() bool { return isSaved }))
	require.Less(t, readCount, batchSize/2)
}
