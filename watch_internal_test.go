package pollen

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLaggingReceiverGetsOnlyTheLatestResultOfAFullQueue(t *testing.T) {
	for capacity, expected := range map[int][]int{0: {3}, 3: {1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			queue, receiver := newResultQueue(capacity, func(int, int) bool { return true }), make(chan int)
			go queue.drain(t.Context(), nil, receiver)
			for result := 1; result <= 3; result++ {
				queue.push(result)
				synctest.Wait()
			}
			for _, result := range expected {
				require.Equal(t, result, <-receiver)
			}
			synctest.Wait()
			select {
			case result := <-receiver:
				require.Fail(t, "a further result", result)
			default:
			}
		})
	}
}
