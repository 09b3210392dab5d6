package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/virtual"
)

// runTasks returns the limit of a queue after 20,000 tasks, a third of which time out. The others
// take a round trip, and wait for a host that needs serviceTime for each.
func runTasks(serviceTime time.Duration) (limit int) {
	network := virtual.New(1)
	host := network.AddHost("supervisor", virtual.MakeAddress(0))
	queue := newTaskQueue(host)
	var busyUntil time.Duration
	for index := range 20_000 {
		queue.add(func(finish func()) {
			if index%3 == 0 {
				host.After(challengeTimeout, finish)
				return
			}
			busyUntil = max(busyUntil, host.Now()) + serviceTime
			host.After(busyUntil-host.Now()+time.Duration(10+host.Random().IntN(200))*time.Millisecond, finish)
		})
	}
	network.RunUntil(time.Hour, func() bool { return len(queue.waiting) == 0 })
	return queue.limit
}

func TestTaskLimitFollowsTheHostAndNotSilentPeers(t *testing.T) {
	require.Equal(t, maxPendingTasks, runTasks(0))
	require.Less(t, runTasks(10*time.Millisecond), maxPendingTasks/4)
}
