package pollen

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestChunkWindowFollowsTheLink(t *testing.T) {
	const chunkCount, roundTrip = MaxLargeValueSize / MaxValueSize, 100 * time.Millisecond
	for _, bytesPerSecond := range []time.Duration{32_000, 125_000, 1_000_000} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var idleAt time.Time
			var maxDelay time.Duration
			chunkTime, startedAt := MaxValueSize*time.Second/bytesPerSecond, time.Now()
			getChunk := func(context.Context, int) ([]byte, error) {
				mutex.Lock()
				delay := max(time.Until(idleAt), 0)
				idleAt, maxDelay = time.Now().Add(delay+chunkTime), max(maxDelay, delay)
				mutex.Unlock()
				time.Sleep(delay + chunkTime + roundTrip)
				return nil, nil
			}
			require.NoError(t, transferChunks(t.Context(), chunkCount, maxGetDelay, getChunk, func(int, []byte) error { return nil }))
			require.Less(t, time.Since(startedAt), 2*chunkCount*chunkTime)
			require.Less(t, maxDelay, time.Second, "queue delay")
		})
	}
}

func TestCallsWithADeadlineDrainABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		errRefused, remaining := errors.New("refused"), map[EntryID]bool{}
		for index := range byte(60) {
			remaining[EntryID{index}] = true
		}
		for range 4 {
			var entries []Entry
			for index := range byte(60) {
				if remaining[EntryID{index}] {
					entries = append(entries, Entry{ID: EntryID{index}})
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			handle := func(entry Entry) error {
				time.Sleep(100 * time.Millisecond)
				if entry.ID == (EntryID{}) {
					return errRefused
				}
				return nil
			}
			err := handleEntries(ctx, entries, handle, func(ids []EntryID) error {
				time.Sleep(300 * time.Millisecond)
				mutex.Lock()
				defer mutex.Unlock()
				for _, id := range ids {
					remaining[id] = remaining[id] && ctx.Err() != nil
				}
				return ctx.Err()
			})
			cancel()
			require.ErrorIs(t, err, errRefused)
		}
		for id, isRemaining := range remaining {
			require.Equal(t, id == EntryID{}, isRemaining, id)
		}
	})
}

func TestHandlerThatEndsInTheLastIntervalIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		handle := func(Entry) error {
			time.Sleep(9200 * time.Millisecond)
			return nil
		}
		var acknowledged []EntryID
		err := handleEntries(ctx, []Entry{{ID: EntryID{1}}, {ID: EntryID{2}}}, handle, func(ids []EntryID) error {
			time.Sleep(300 * time.Millisecond)
			if ctx.Err() == nil {
				acknowledged = append(acknowledged, ids...)
			}
			return ctx.Err()
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, []EntryID{{1}}, acknowledged)
	})
}

func TestHandlersThatOutlastTheTimeoutDrainAnInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		progress, remaining := inboxProgress{handled: daemon.NewHandledEntries()}, []Entry{{ID: EntryID{1}}, {ID: EntryID{2}}, {ID: EntryID{3}}}
		var handled []EntryID
		for callIndex := range 4 {
			require.NotEmpty(t, remaining)
			// A listing has no fixed order.
			slices.Reverse(remaining)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			err := progress.resumeEntries(ctx, slices.Clone(remaining), func(entry Entry) error {
				time.Sleep(6 * time.Second)
				handled = append(handled, entry.ID)
				return nil
			}, func(ids []EntryID) error {
				time.Sleep(300 * time.Millisecond)
				if ctx.Err() == nil {
					remaining = slices.DeleteFunc(remaining, func(entry Entry) bool { return slices.Contains(ids, entry.ID) })
				}
				return ctx.Err()
			})
			cancel()
			require.Equal(t, callIndex < 3, errors.Is(err, context.DeadlineExceeded))
			require.Len(t, remaining, 3-callIndex)
		}
		require.ElementsMatch(t, []EntryID{{1}, {2}, {3}}, handled)
		require.Zero(t, progress.handled.Len())
	})
}

func TestKnownBugCancelledReceiveAcknowledgesNoEarlierEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		progress, entries := inboxProgress{handled: daemon.NewHandledEntries()}, []Entry{{ID: EntryID{1}}, {ID: EntryID{2}}, {ID: EntryID{3}}}
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			handle := func(Entry) error {
				cancel()
				return nil
			}
			require.ErrorIs(t, progress.resumeEntries(ctx, entries, handle, func([]EntryID) error { return ctx.Err() }), context.Canceled)
		}
		knownbug.ExpectMiss(t, "unacknowledged entries", progress.handled.Len(), 1, 2)
	})
}
