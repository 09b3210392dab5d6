package store

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// applyRandomDamage changes the synced contents of a disk that has some.
func applyRandomDamage(d *MemoryDisk) {
	random := d.env.Random()
	switch index := random.IntN(len(d.durable.extents)); random.IntN(6) {
	case 0:
		d.durable.extents = slices.Delete(d.durable.extents, index, index+1)
	case 1:
		_, end := d.findBounds()
		d.Truncate(end - 1 - random.Int64N(min(d.Size(), 1<<random.IntN(16))))
	case 2:
		d.durable.header = bytes.Clone(d.durable.header)
		d.durable.header[random.IntN(headerSize)] ^= 1 << random.IntN(8)
	default:
		d.Corrupt()
	}
}

// A store either reports damage, or holds all that it has synced. It reports none without a cause.
func TestRandomDamageRestartsAndCompactions(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(6) {
		f := newFixture(t, seed)
		random, sequence, damagedCount := f.network.Random(), uint64(0), 0
		for step := range 120 {
			f.SetState("key", []byte{1})
			for range random.IntN(12) {
				sequence++
				applyRandomChange(t, f.Store, random, sequence)
			}
			f.waitForSync()
			expected := hashContents(t, f.Store)
			f.network.RunFor([]time.Duration{0, 0, 3 * time.Millisecond, MaxErasureDelay}[random.IntN(4)])
			f.memory.Crash()
			hasDamage := random.IntN(2) == 0
			if hasDamage {
				applyRandomDamage(f.memory)
			}
			for range 1 + random.IntN(2) {
				f.restart()
			}
			if f.IsDamaged() {
				damagedCount++
				require.True(t, hasDamage, "seed %d, step %d", seed, step)
				require.Empty(t, f.StateNames(""))
			} else {
				require.Equal(t, expected, hashContents(t, f.Store), "seed %d, step %d", seed, step)
			}
		}
		require.Greater(t, damagedCount, 30)
		require.Positive(t, f.logStart, "no compaction has finished")
	}
}

func TestDamageBeyondAStaleHeaderIsDetected(t *testing.T) {
	f := newFixture(t, 1)
	for sequence := range uint64(3) {
		putRecords(t, f.Store, 2, sequence+1, 100)
		f.waitForSync()
	}
	f.memory.durable.header = header{}.encodeVersion(oldestFormatVersion)
	f.memory.durable.extents[1].data[50] ^= 1
	f.restart()
	require.True(t, f.IsDamaged())
	entry, _ := f.Lookup(makeRecord(0, 1, 0).Key())
	require.EqualValues(t, 3, entry.Version.Sequence)
}

func TestSyncCoversAWriteThatACrashLeftBeyondTheHeader(t *testing.T) {
	f := newFixture(t, 1)
	putRecords(t, f.Store, 1, 1, 100)
	f.waitForSync()
	f.memory.durable.header = header{}.encode()
	f.restart()
	putRecords(t, f.Store, 1, 1, 100)
	f.waitForSync()
	f.memory.Truncate(50)
	f.restart()
	require.True(t, f.IsDamaged())
}

func TestFramesOfANewerReleaseAreRefused(t *testing.T) {
	for _, kind := range []frameKind{frameRecord, frameCommit + 1} {
		f := newFixture(t, 1)
		f.appendChange(kind, wire.Func(func(c *wire.Codec) { c.Version(99, "") }))
		f.waitForSync()
		_, err := Open(f.memory)
		require.ErrorIs(t, err, ErrUnknownVersion)
	}
}

func TestFilesRemovedWhileInUseFailTheStore(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not remove open files")
	}
	for name, change := range map[string]func(*segmentSet) error{
		"directory removed": func(log *segmentSet) error { return os.RemoveAll(log.directory) },
		"header removed":    func(log *segmentSet) error { return os.Remove(filepath.Join(log.directory, headerFileName)) },
		"segment removed":   func(log *segmentSet) error { return os.Remove(log.buildPath(0)) },
		"segment truncated": func(log *segmentSet) error { return os.Truncate(log.buildPath(0), 10) },
		"segment replaced": func(log *segmentSet) error {
			backup := &segmentSet{directory: t.TempDir()}
			require.NoError(t, os.CopyFS(backup.directory, os.DirFS(log.directory)))
			return os.Rename(backup.buildPath(0), log.buildPath(0))
		},
	} {
		f := openFileFixture(t, t.TempDir())
		putRecords(t, f.Store, 1, 1, 10)
		f.waitUntilIdle()
		require.NoError(t, f.files.Verify())
		require.NoError(t, change(f.files.log))
		require.ErrorIs(t, f.files.Verify(), ErrCorrupt, name)
		putRecords(t, f.Store, 1, 2, 10)
		f.Sync(func() { t.Fatalf("%s: Sync completed", name) })
		f.runUntil(func() bool { return f.Err() != nil })
		require.ErrorIs(t, f.Err(), ErrCorrupt, name)
	}
}

func TestCommitTakesOverACheckThatItHasPrevented(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not remove open files")
	}
	f := openFileFixture(t, t.TempDir())
	putRecords(t, f.Store, 3*segmentSize/2/4000, 1, 4000)
	f.waitUntilIdle()
	require.NoError(t, os.Remove(f.files.log.buildPath(0)))
	f.files.commitMutex.Lock()
	require.NoError(t, f.files.Verify())
	f.files.commitMutex.Unlock()
	f.SetState("key", []byte{1})
	isDurable := false
	f.Sync(func() { isDurable = true })
	f.runUntil(func() bool { return isDurable || f.Err() != nil })
	require.ErrorIs(t, f.Err(), ErrCorrupt)
}
