package overload

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueKeepsTheOrderOfEachFlowUnderRandomRemovals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[Flow]
	var expected []*Entry[Flow]
	for range 50_000 {
		require.Equal(t, len(expected) == 0, queue.IsEmpty())
		if len(expected) == 0 || random.IntN(100) < 49 {
			entry := &Entry[Flow]{Value: Flow{Class(random.IntN(int(ClassCount))), Source(random.IntN(2)), random.IntN(2) == 0}}
			queue.Push(entry, entry.Value, 1+random.IntN(quantum))
			expected = append(expected, entry)
			continue
		}
		index := random.IntN(len(expected))
		if random.IntN(3) > 0 {
			next := queue.Peek()
			index = slices.IndexFunc(expected, func(entry *Entry[Flow]) bool { return entry.Value == next.Value })
			require.Same(t, expected[index], next)
		}
		queue.Remove(expected[index], random.IntN(4) > 0)
		expected = slices.Delete(expected, index, index+1)
	}
}
