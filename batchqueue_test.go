package pollen

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
)

// batchModel runs a batch on virtual time. An available key takes latency, and the others never end.
type batchModel struct {
	keyCount         int
	latency, timeout time.Duration
	isUnavailable    func(keyspace.Key) bool
}

// run returns the number of available keys without a result, and the highest number of concurrent lookups.
func (m batchModel) run(t *testing.T) (starvedCount, maxRunningCount int) {
	keys := make([]keyspace.Key, m.keyCount)
	for index := range keys {
		keys[index] = (Address{Name: fmt.Sprint(index)}).deriveKey()
		if !m.isUnavailable(keys[index]) {
			starvedCount++
		}
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), m.timeout)
		defer cancel()
		var mutex sync.Mutex
		runningCount := 0
		count := func(runningChange, starvedChange int) {
			mutex.Lock()
			defer mutex.Unlock()
			runningCount, starvedCount = runningCount+runningChange, starvedCount+starvedChange
			maxRunningCount = max(maxRunningCount, runningCount)
		}
		runBatch(ctx, keys, func(ctx context.Context, index int) error {
			count(1, 0)
			defer count(-1, 0)
			var result <-chan time.Time
			if !m.isUnavailable(keys[index]) {
				result = time.After(m.latency)
			}
			select {
			case <-result:
				count(0, -1)
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	return starvedCount, maxRunningCount
}

func (m batchModel) requireNoStarvation(t *testing.T) {
	t.Helper()
	starvedCount, maxRunningCount := m.run(t)
	require.Zero(t, starvedCount, "available keys have no result")
	require.LessOrEqual(t, maxRunningCount, 256, "the client's other reads would wait behind the batch")
}

// The timeout is below batchStallTimeout, so only the order of the lookups helps.
func TestUnavailableRangesStarveNoKeyOfABatch(t *testing.T) {
	for depth := 1; depth <= 5; depth++ {
		batchModel{10_000, time.Millisecond, time.Second, func(key keyspace.Key) bool { return key[0]>>(8-depth) == 0 }}.requireNoStarvation(t)
		batchModel{10_000, time.Millisecond, time.Second, func(key keyspace.Key) bool { return key[0]>>(8-depth)%2 == 0 }}.requireNoStarvation(t)
	}
}

func TestWideOutageOfALargeRingStarvesNoKeyOfABatch(t *testing.T) {
	for _, availableOf16 := range []byte{8, 1} {
		batchModel{1000, 200 * time.Millisecond, 10 * time.Second, func(key keyspace.Key) bool { return key[1]>>4 >= availableOf16 }}.requireNoStarvation(t)
	}
}

func TestBatchOfSlowLookupsEnds(t *testing.T) {
	batchModel{600, 5 * time.Second, 30 * time.Second, func(keyspace.Key) bool { return false }}.requireNoStarvation(t)
}

func TestCancelledBatchEndsAtOnce(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	callCounts := make([]int, 1000)
	runBatch(ctx, make([]keyspace.Key, len(callCounts)), func(ctx context.Context, index int) error {
		callCounts[index]++
		return ctx.Err()
	})
	require.Subset(t, []int{1}, callCounts)
}

func TestBatchWithoutADeadlineEndsOnlyAfterItsLastAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, noteResult, cancel := limitIdleTime(t.Context())
		defer cancel()
		for _, answer := range []error{nil, ErrNotFound, ErrDeleted} {
			time.Sleep(9 * time.Second)
			require.NoError(t, ctx.Err())
			require.Equal(t, answer, noteResult(answer))
		}
		time.Sleep(9 * time.Second)
		require.Equal(t, ErrUnavailable, noteResult(ErrUnavailable))
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, noteResult(ctx.Err()), ErrUnavailable)
	})
}
