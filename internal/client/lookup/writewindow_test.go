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

func TestWriteWithAnExpiryDoesNotWaitBehindQueuedReads(t *testing.T) {
	c := static.New(t)
	writer, readCount := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4))), 0
	const batchSize = 1000
	for index := range batchSize {
		writer.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), lookup.GetOptions{Timeout: time.Minute}, func(lookup.GetResult) { readCount++ })
	}
	c.RunFor(time.Millisecond)
	isSaved := false
	expiring := c.Sign(record.Record{Name: "expiring", Sequence: 1, ExpiresAt: uint64(c.WallTime().Unix() + 3600)})
	writer.Client.Write([]*record.Record{expiring}, lookup.WriteOptions{}, func(err error) { isSaved = err == nil })
	require.True(t, c.RunUntil(time.Minute, func() bool { return isSaved }))
	require.Less(t, readCount, batchSize/2)
}
