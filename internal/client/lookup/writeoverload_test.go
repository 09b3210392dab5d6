package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// A write that fails after some members have stored it lengthens the next handoff.
func TestOverloadedGroupFinishesTheWritesThatItBegins(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const duration, writeRate = 20 * time.Second, 40
	c := static.New(t)
	members := c.AddMembers(64)
	static.PutBehindNAT(members[:44]...)
	proof := c.StartGroup("*", 1, members)
	for _, member := range members {
		// The 20 forwarders can pass on about 8 writes a second.
		member.Endpoint.SetUploadLimit(32_000)
	}
	var writers []*static.Peer
	for range 250 {
		writers = append(writers, c.AddIdleReader(proof, 0))
	}
	var failed []*record.Record
	savedCount, partialCount := 0, 0
	for index := range writeRate * int(duration/time.Second) {
		r := c.Sign(record.Record{Name: fmt.Sprint("key", index), Sequence: 1, Value: make([]byte, 900)})
		writers[index%len(writers)].Client.Write([]*record.Record{r}, lookup.WriteOptions{Timeout: 10 * time.Second}, func(err error) {
			if err == nil {
				savedCount++
			} else {
				failed = append(failed, r)
			}
		})
		c.RunFor(time.Second / writeRate)
	}
	c.RunFor(duration)
	for _, r := range failed {
		for _, member := range members {
			if _, exists := member.Store.Lookup(r.Key()); exists {
				partialCount++
				break
			}
		}
	}
	t.Logf("%d writes are saved, and %d of %d failed ones are on a member", savedCount, partialCount, len(failed))
	require.Greater(t, savedCount, 5*int(duration/time.Second))
	require.Less(t, partialCount, savedCount/2)
}
