package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/client/readwindow"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRefusedClientHoldsItsReadsBackAndThenFinishesThem(t *testing.T) {
	slowtest.Skip(t)
	const readCount, busyDuration = 200, 4 * time.Second
	c, members, proof, _ := static.StartHomeGroup(t)
	reader, refusalCount, successCount := c.AddReader(proof), 0, 0
	// Even a window of one read meets a refusal in each round trip.
	setDelays(c, 30*time.Millisecond)
	busyUntil := c.Now() + busyDuration
	for _, member := range members {
		member.Intercept = func(request *rpc.Request) bool {
			if _, isRead := request.Message.(*message.SharedRead); !isRead || c.Now() >= busyUntil {
				return false
			}
			if c.Now() > busyUntil-busyDuration/2 {
				refusalCount++
			}
			request.Reply(&message.Busy{})
			return true
		}
	}
	for index := range readCount {
		reader.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), lookup.GetOptions{}, func(result lookup.GetResult) {
			if result.Err == nil {
				successCount++
			}
		})
	}
	c.RunFor(lookup.DefaultTimeout)
	t.Log("refusals in the second half of the overload:", refusalCount)
	require.Less(t, refusalCount, readwindow.MaxRangeReads*8/2)
	require.Equal(t, readCount, successCount)
}
