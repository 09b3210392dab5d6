package pollen

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnavailableChunkIsRepeatedOnlyWhileOthersSucceed(t *testing.T) {
	const chunkCount = 4
	level := make([]byte, chunkCount*MaxValueSize)
	level[0] = 1
	for _, failureCount := range []int32{1, 1000} {
		var attemptCount atomic.Int32
		othersSaved := make(chan struct{})
		noteOthersSaved := sync.OnceFunc(func() { close(othersSaved) })
		put := func(_ context.Context, chunk []byte) error {
			if chunk[0] == 0 || attemptCount.Add(1) > failureCount {
				return nil
			}
			<-othersSaved
			return ErrUnavailable
		}
		_, err := putChunks(t.Context(), level, put, func(storedSize int) {
			if storedSize == len(level)-MaxValueSize {
				noteOthersSaved()
			}
		})
		require.Equal(t, failureCount > 1, err != nil, "error is %v", err)
		require.EqualValues(t, 2, attemptCount.Load())
	}
}
