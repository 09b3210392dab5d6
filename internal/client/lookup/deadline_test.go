package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestDefaultTimeoutOfManyRecordsCountsFromTheLatestSavedOne(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	writer.Endpoint.SetUploadLimit(32_000)
	var records []*record.Record
	for index := range 128 {
		records = append(records, c.Sign(record.Record{Name: fmt.Sprint(index), Sequence: 1, Value: make([]byte, record.MaxValueSize)}))
	}
	require.NoError(t, static.Await(c, func(onDone func(error)) { writer.Client.Write(records, lookup.WriteOptions{}, onDone) }))
	require.Greater(t, c.Now(), lookup.DefaultTimeout)
}
