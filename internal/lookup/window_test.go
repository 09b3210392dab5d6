package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

func TestRefusedClientHoldsItsReadsBackAndThenFinishesThem(t *testing.T) {
	const readCount, busyDuration = 200, 4 * time.Second
	c, members, proof, _ := startHomeGroup(t)
	reader, refusalCount, successCount := c.addReader(proof), 0, 0
	busyUntil := c.Now() + busyDuration
	for _, member := range members {
		member.intercept = func(request *rpc.Request) bool {
			if _, isRead := request.Message.(*message.Read); !isRead || c.Now() >= busyUntil {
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
		reader.client.Get(record.DeriveKey(c.owner.ID(), fmt.Sprint(index)), GetOptions{}, func(result GetResult) {
			if result.Err == nil {
				successCount++
			}
		})
	}
	c.RunFor(DefaultTimeout)
	t.Log("refusals in the second half of the overload:", refusalCount)
	require.Less(t, refusalCount, maxRangeReads*maxRefusals/2)
	require.Equal(t, readCount, successCount)
}

func TestWindowHalvesOncePerRoundAndRecovers(t *testing.T) {
	const maxCapacity = 8
	c := newCluster(t)
	window := newSemaphore(c.addReader(), maxCapacity)
	c.RunFor(time.Second)
	var claims []*permit
	for range maxCapacity {
		claims = append(claims, window.acquire(c.Now()+DefaultTimeout, func() {}))
	}
	c.RunFor(time.Second)
	claims[0].reportCongestion()
	claims[1].reportCongestion()
	require.Equal(t, maxCapacity/2, window.capacity)
	for index, claim := range claims {
		claim.release(index <= 2)
	}
	require.Equal(t, maxCapacity/2+1, window.capacity, "only a success without congestion raises the capacity")
	c.RunFor(2 * failureMemory)
	window.acquire(c.Now()+DefaultTimeout, func() {})
	require.Equal(t, maxCapacity, window.capacity, "an idle window is reset")
}
