package store

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/fileio"
)

var erasedValue = []byte("home address")

func putErasedValue(t *testing.T, s *Store) {
	r := makeRecord(0, 1, 0)
	r.Value, r.ExpiresAt = erasedValue, 100
	_, err := s.Put(r)
	require.NoError(t, err)
}

func TestErasedValuesLeaveTheDiskInTime(t *testing.T) {
	for name, erase := range map[string]func(*Store){
		"replaced": func(s *Store) { putRecords(t, s, 1, 2, 0) },
		"pruned":   func(s *Store) { s.PruneExpired(100) },
		"released": func(s *Store) { s.DeleteOutside(nil) },
	} {
		for _, delay := range []time.Duration{MaxErasureDelay, startupErasureDelay} {
			f := newFixture(t, 1)
			isOnDisk := func() bool {
				return slices.ContainsFunc(f.memory.durable.extents, func(e extent) bool { return bytes.Contains(e.data, erasedValue) })
			}
			putErasedValue(t, f.Store)
			erase(f.Store)
			f.waitForSync()
			require.True(t, isOnDisk(), name)
			if delay == startupErasureDelay {
				f.restart()
			}
			expected := hashContents(t, f.Store)
			f.network.RunFor(delay + time.Second)
			require.False(t, isOnDisk(), "%s after %s", name, delay)
			f.restart()
			require.Equal(t, expected, hashContents(t, f.Store))
		}
	}
}

func TestErasureReachesTheSegmentInUse(t *testing.T) {
	f := openFileFixture(t, t.TempDir())
	putErasedValue(t, f.Store)
	putRecords(t, f.Store, 3, 2, 10)
	expected := hashContents(t, f.Store)
	f.startErasure()
	f.waitUntilIdle()
	segment, err := os.ReadFile(f.files.log.buildPath(0))
	require.NoError(t, err)
	require.NotContains(t, string(segment), string(erasedValue))
	f = f.reopen(t)
	require.False(t, f.IsDamaged())
	require.Equal(t, expected, hashContents(t, f.Store))
}

func TestSegmentThatCannotBeRemovedFailsNoCommit(t *testing.T) {
	f := openFileFixture(t, t.TempDir())
	putRecords(t, f.Store, 700, 1, 4000)
	f.DeleteOutside(nil)
	f.startErasure()
	f.waitUntilIdle()
	path := f.files.log.buildPath(0)
	require.NoFileExists(t, path)

	// A directory with an entry cannot be removed, like a file that a scanner has open on Windows.
	require.NoError(t, os.WriteFile(path, erasedValue, fileio.PrivateMode))
	f = f.reopen(t)
	require.NoError(t, f.files.log.getFile(0).Close())
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.MkdirAll(path+"/entry", fileio.DirectoryMode))
	for sequence := range uint64(2) {
		putRecords(t, f.Store, 1, sequence+1, 10)
		isDurable := false
		f.Sync(func() { isDurable = true })
		f.runUntil(func() bool { return isDurable || f.Err() != nil })
		require.NoError(t, f.Err())
		require.NoError(t, os.RemoveAll(path+"/entry"))
	}
	require.NoDirExists(t, path)
}
