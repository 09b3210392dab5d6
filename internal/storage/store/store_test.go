package store

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

func TestPutKeepsTheNewestVersion(t *testing.T) {
	f := newFixture(t, 1)
	low, high := makeRecord(1, 5, 10), makeRecord(1, 5, 20)
	if low.Version().Compare(high.Version()) > 0 {
		low, high = high, low
	}
	for _, step := range []struct {
		record   *record.Record
		isStored bool
	}{{low, true}, {low, false}, {makeRecord(1, 4, 10), false}, {high, true}, {low, false}} {
		stored, err := f.Put(step.record)
		require.NoError(t, err)
		require.Equal(t, step.isStored, stored)
	}
	actual, err := f.Get(high.Key())
	require.NoError(t, err)
	require.Equal(t, high, actual)
	actual, err = f.Get(keyspace.Key{})
	require.NoError(t, err)
	require.Nil(t, actual)
}

func TestStateBlobs(t *testing.T) {
	f := newFixture(t, 1)
	require.True(t, f.IsNew())
	value := []byte("one")
	for _, name := range []string{"b/2", "b/1", "a", "b/3"} {
		f.SetState(name, value)
	}
	value[0] = 'x'
	f.waitForSync()
	f.SetState("b/3", nil)
	f.SetState("b/2", []byte("two"))
	for range 2 {
		require.Equal(t, []string{"b/1", "b/2"}, f.StateNames("b/"))
		require.Equal(t, []byte("one"), f.State("a"))
		require.Equal(t, []byte("two"), f.State("b/2"))
		require.Nil(t, f.State("b/3"))
		f.waitForSync()
		f.restart()
	}
	require.False(t, f.IsNew())
	f.SetState("large", make([]byte, MaxStateSize))
	require.Error(t, f.Err())
}

func TestChangesAreCommittedWithoutSync(t *testing.T) {
	f := newFixture(t, 1)
	for _, value := range []string{"first", "second"} {
		f.SetState("name", []byte(value))
		f.network.RunFor(3 * lazyCommitDelay)
		snapshot := f.memory.Snapshot()
		f.network.RunFor(startupErasureDelay)
		eventCount := f.network.EventCount()
		f.network.RunFor(2 * MaxErasureDelay)
		require.Equal(t, eventCount, f.network.EventCount(), "an idle store sets no timers")
		f.memory.Restore(snapshot)
		f.restart()
		require.Equal(t, []byte(value), f.State("name"))
	}
}

func TestPruneKeepsHeadersAndDigest(t *testing.T) {
	f := newFixture(t, 1)
	var records []*record.Record
	for index, expiresAt := range []uint64{0, 100, 101} {
		records = append(records, makeRecord(index, 1, 500))
		records[index].ExpiresAt = expiresAt
		_, err := f.Put(records[index])
		require.NoError(t, err)
	}
	digest := f.Digest(wholeRing)
	for step, now := range []uint64{100, math.MaxUint64} {
		f.PruneExpired(now)
		records[step+1] = records[step+1].Prune()
		f.waitForSync()
		f.restart()
		for _, expected := range records {
			actual, err := f.Get(expected.Key())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		require.Equal(t, digest, f.Digest(wholeRing))
	}
}

func TestCompactionBoundsTheLog(t *testing.T) {
	f := newFixture(t, 1)
	f.SetState("constant", []byte("value"))
	for sequence := range uint64(20) {
		putRecords(t, f.Store, 500, sequence+1, 1000)
		f.SetState("changing", make([]byte, 100_000+sequence))
		f.network.RunFor(time.Minute)
		_, byteCount := f.Usage(wholeRing)
		require.Less(t, f.memory.Size(), 2*int64(byteCount))
	}
	expected := hashContents(t, f.Store)
	f.restart()
	require.Equal(t, expected, hashContents(t, f.Store))

	f.DeleteOutside(nil)
	f.SetState("changing", nil)
	f.network.RunFor(time.Minute)
	require.Less(t, f.memory.Size(), int64(100))
	f.restart()
	require.Equal(t, []string{"constant"}, f.StateNames(""))
}

func TestFullDiskDelaysSyncAndResumes(t *testing.T) {
	f := newFixture(t, 1)
	f.memory.Capacity = 10_000
	var err error
	syncCount, putCount := 0, 0
	for ; err == nil && putCount < 10_000; putCount++ {
		if _, err = f.Put(makeRecord(putCount, 1, 4000)); err == nil {
			expectedOrder := putCount
			f.Sync(func() {
				require.Equal(t, expectedOrder, syncCount)
				syncCount++
			})
		}
		f.network.RunFor(10 * time.Millisecond)
	}
	require.ErrorIs(t, err, ErrBacklogFull)
	require.ErrorIs(t, f.Err(), ErrDiskFull)
	require.Equal(t, 2, syncCount)
	expected := hashContents(t, f.Store)

	f.memory.Capacity = 0
	f.waitForSync()
	require.NoError(t, f.Err())
	require.Equal(t, putCount-1, syncCount)
	f.restart()
	require.Equal(t, expected, hashContents(t, f.Store))
}

func TestWaitersOfDuplicateWritesAreBounded(t *testing.T) {
	f := newFixture(t, 1)
	for range maxWaiterCount {
		putRecords(t, f.Store, 1, 1, 10)
		f.Sync(func() {})
	}
	_, err := f.Put(makeRecord(0, 1, 10))
	require.ErrorIs(t, err, ErrBacklogFull)
}
