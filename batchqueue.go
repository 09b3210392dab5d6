package pollen

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
)

const (
	// maxBatchConcurrency limits the lookups of one GetBatch that are in progress. The client's other reads wait behind those.
	maxBatchConcurrency = 256
	// batchStallTimeout is the time without any result after which running lookups yield to waiting ones.
	batchStallTimeout = 2 * time.Second
	// batchLeafCount is the number of values of a key's first byte.
	batchLeafCount = 256
)

var errBatchIdle = fmt.Errorf("%w: no lookup of the batch was answered within %s", ErrUnavailable, lookup.DefaultTimeout)

// limitIdleTime is limitContext for a batch. Without a deadline, ctx ends when noteResult has had no answer for the default
// timeout. noteResult takes the error of each lookup, and returns the one for its caller.
func limitIdleTime(ctx context.Context) (limited context.Context, noteResult func(error) error, cancel context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		limited, _, cancel = limitContext(ctx)
		return limited, func(err error) error { return err }, cancel
	}
	const timeout = lookup.DefaultTimeout + deadlineDelay
	limited, cancelWithCause := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(errBatchIdle) })
	noteResult = func(err error) error {
		switch {
		case errors.Is(err, context.Canceled) && errors.Is(context.Cause(limited), errBatchIdle):
			return errBatchIdle
		case !errors.Is(err, context.Canceled) && !errors.Is(err, ErrUnavailable):
			timer.Reset(timeout)
		}
		return err
	}
	return limited, noteResult, func() {
		timer.Stop()
		cancelWithCause(nil)
	}
}

// runBatch calls lookUp concurrently for each index of keys, and again for a call that it has cancelled.
func runBatch(ctx context.Context, keys []keyspace.Key, lookUp func(ctx context.Context, index int) error) {
	queue, stallTimeout := newBatchQueue(keys), batchStallTimeout
	for queue.hasWaiting() {
		// On a slow link, a lookup may need more than the timeout.
		if queue.runRound(ctx, stallTimeout, lookUp) == 0 {
			stallTimeout *= 2
		}
	}
}

// runRound runs lookups until all have ended, or none has for stallTimeout while others wait. It returns the number of results.
func (q *batchQueue) runRound(ctx context.Context, stallTimeout time.Duration, lookUp func(context.Context, int) error) (resultCount int) {
	round, cancel := context.WithCancel(ctx)
	defer cancel()
	type ending struct {
		index int
		err   error
	}
	endings, isStalled := make(chan ending), false
	for {
		for !isStalled && q.runningCounts[1] < maxBatchConcurrency && q.hasWaiting() {
			index := q.startNext()
			go func() { endings <- ending{index, lookUp(round, index)} }()
		}
		if q.runningCounts[1] == 0 {
			return resultCount
		}
		select {
		case ended := <-endings:
			q.adjustCounts(q.keys[ended.index][0], 0, -1)
			if isStalled && errors.Is(ended.err, context.Canceled) {
				q.deferred = append(q.deferred, ended.index)
			} else {
				resultCount++
			}
		case <-time.After(stallTimeout):
			isStalled = q.hasWaiting()
			if isStalled {
				cancel()
			}
		}
	}
}

// batchQueue orders the lookups of one GetBatch. Those of an unavailable range do not end, so the next
// lookup comes from the part of the key space with the fewest running ones.
type batchQueue struct {
	keys []keyspace.Key
	// The counts form a binary tree of key prefixes: node n has the children 2n and 2n + 1, and the root is 1.
	waitingCounts, runningCounts [2 * batchLeafCount]int
	// waiting holds the indexes of the keys of each leaf.
	waiting [batchLeafCount][]int
	// deferred holds the indexes that enter waiting once that is empty.
	deferred []int
}

func newBatchQueue(keys []keyspace.Key) *batchQueue {
	q := &batchQueue{keys: keys}
	for index := range keys {
		q.deferred = append(q.deferred, index)
	}
	return q
}

func (q *batchQueue) hasWaiting() bool { return q.waitingCounts[1] > 0 || len(q.deferred) > 0 }

func (q *batchQueue) adjustCounts(leaf byte, waitingChange, runningChange int) {
	for node := batchLeafCount + int(leaf); node > 0; node /= 2 {
		q.waitingCounts[node] += waitingChange
		q.runningCounts[node] += runningChange
	}
}

// startNext returns the index of the next key. It requires hasWaiting.
func (q *batchQueue) startNext() (index int) {
	if q.waitingCounts[1] == 0 {
		for _, index := range q.deferred {
			leaf := q.keys[index][0]
			q.waiting[leaf] = append(q.waiting[leaf], index)
			q.adjustCounts(leaf, 1, 0)
		}
		q.deferred = nil
	}
	node := 1
	for node < batchLeafCount {
		node *= 2
		if q.waitingCounts[node] == 0 || q.waitingCounts[node+1] > 0 && q.runningCounts[node+1] < q.runningCounts[node] {
			node++
		}
	}
	leaf := byte(node - batchLeafCount)
	index, q.waiting[leaf] = q.waiting[leaf][0], q.waiting[leaf][1:]
	q.adjustCounts(leaf, -1, 1)
	return index
}
