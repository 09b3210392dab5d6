package pollen

import (
	"context"
	"errors"
	"slices"
	"time"
)

// minChunkWindow and maxChunkWindow limit the chunks of one transfer that are in progress.
const minChunkWindow, maxChunkWindow = 2, 32

// chunkResult is the outcome of one attempt, at whose start previousCount chunks were finished.
type chunkResult struct {
	index, previousCount int
	chunk                []byte
	duration             time.Duration
	err                  error
}

// transferChunks runs transfer concurrently for each index below count, and passes its results to onDone, on the caller's
// goroutine. It repeats an attempt that is unavailable if another one has succeeded meanwhile. The window follows the link: it
// shrinks if a chunk takes maxQueueDelay longer than the fastest one, so that none times out behind the others.
func transferChunks(
	ctx context.Context, count int, maxQueueDelay time.Duration,
	transfer func(ctx context.Context, index int) ([]byte, error), onDone func(index int, chunk []byte) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting, results := make([]int, count), make(chan chunkResult, maxChunkWindow)
	for index := range waiting {
		waiting[index] = index
	}
	window, runningCount, minDuration := minChunkWindow, 0, maxTimeout
	for finishedCount := 0; finishedCount < count; {
		for ; runningCount < window && len(waiting) > 0; waiting = waiting[1:] {
			runningCount++
			index, previousCount, startedAt := waiting[0], finishedCount, time.Now()
			go func() {
				chunk, err := transfer(ctx, index)
				results <- chunkResult{index, previousCount, chunk, time.Since(startedAt), err}
			}()
		}
		result := <-results
		runningCount--
		if errors.Is(result.err, ErrUnavailable) && finishedCount > result.previousCount && ctx.Err() == nil {
			waiting, window = slices.Insert(waiting, 0, result.index), minChunkWindow
			continue
		}
		if result.err != nil {
			return result.err
		}
		minDuration = min(minDuration, result.duration)
		if result.duration < minDuration+maxQueueDelay {
			window = min(window+2, maxChunkWindow)
		} else {
			window = max(window-2, minChunkWindow)
		}
		finishedCount++
		if err := onDone(result.index, result.chunk); err != nil {
			return err
		}
	}
	return nil
}
