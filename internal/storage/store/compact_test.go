package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactionNeedsLessThanTwiceTheStoredBytes(t *testing.T) {
	const recordCount = 2000
	f := newFixture(t, 1)
	for step := range 4 * recordCount {
		if _, byteCount := f.Usage(wholeRing); step == recordCount {
			f.memory.Capacity = 2 * int64(byteCount)
		}
		_, err := f.Put(makeRecord(step%recordCount, uint64(step+1), 1000))
		require.NoError(t, err)
		if step%10 == 0 {
			f.waitForSync()
		}
	}
	f.waitForSync()
	require.Greater(t, f.logStart, f.memory.Capacity)
	expected := hashContents(t, f.Store)
	f.restart()
	require.Equal(t, expected, hashContents(t, f.Store))
}

func TestEveryStepOfACompactionKeepsDamageAcknowledged(t *testing.T) {
	f := newFixture(t, 1)
	putRecords(t, f.Store, 1000, 1, 1000)
	f.waitForSync()
	f.memory.durable.extents[0].data[f.memory.Size()/2] ^= 1
	f.restart()
	f.SetState("new key", []byte{1})
	f.waitForSync()
	expected := hashContents(t, f.Store)
	for f.startErasure(); f.compaction != nil || f.running != nil; f.network.RunFor(f.memory.SyncDelay) {
		crashed := newFixture(t, 1)
		crashed.memory.Restore(f.memory.Snapshot())
		crashed.restart()
		require.False(t, crashed.IsDamaged())
		require.Equal(t, expected, hashContents(t, crashed.Store))
	}
}
