package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/virtual"
)

// measureTaskRate returns the tasks started per second if a fifth of them time out, and the others take 70 to 500 ms.
func measureTaskRate(neededRate float64, loadDelay time.Duration) float64 {
	const seconds = 10
	network := virtual.New(1)
	queue, startedCount := newTaskQueue(network.AddHost("supervisor", virtual.MakeAddress(0))), 0
	queue.rate = computeTaskRate(neededRate, loadDelay)
	for index := range 120_000 {
		queue.add(func(finish func()) {
			startedCount++
			if index%5 == 0 {
				network.After(challengeTimeout, finish)
			} else {
				network.After(time.Duration(70+network.Random().IntN(430))*time.Millisecond, finish)
			}
		})
	}
	network.RunFor(seconds * time.Second)
	return float64(startedCount) / seconds
}

func TestTaskRateFollowsTheLoadAndSufficesForTheLists(t *testing.T) {
	const neededRate = 4000
	require.Greater(t, measureTaskRate(neededRate, 0), 2.0*neededRate, "after a restart, all lists are due in half an interval")
	require.InEpsilon(t, minRateFactor*neededRate, measureTaskRate(neededRate, severeLoadDelay), 0.02)
	require.Less(t, measureTaskRate(neededRate, time.Second), neededRate/4.0, "leases precede lists")
	require.Less(t, measureTaskRate(0, 200*time.Millisecond), baseTaskRate/4.0)
}
