package store

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const goldenDirectory = "testdata/v3"

var updateGolden = flag.Bool("update", false, "rewrite the files in "+goldenDirectory)

// fileFixture is a Store on a FileDisk. The goroutine of the test is the thread of the Store.
type fileFixture struct {
	*Store
	files  *FileDisk
	posted chan func()
}

func openFileFixture(t testing.TB, directory string) *fileFixture {
	f := &fileFixture{posted: make(chan func(), 16)}
	var err error
	f.files, err = OpenFileDisk(directory, func(callback func()) { f.posted <- callback })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.files.Close()) })
	f.Store, err = Open(f.files)
	require.NoError(t, err)
	return f
}

func (f *fileFixture) runUntil(isDone func() bool) {
	for !isDone() {
		(<-f.posted)()
	}
}

// waitUntilIdle waits for a Sync and for the end of any compaction.
func (f *fileFixture) waitUntilIdle() {
	isDurable := false
	f.Sync(func() { isDurable = true })
	f.runUntil(func() bool { return isDurable && f.compaction == nil && f.running == nil })
}

func (f *fileFixture) reopen(t testing.TB) *fileFixture {
	require.NoError(t, f.files.Close())
	return openFileFixture(t, f.files.log.directory)
}

func writeGoldenContents(t testing.TB, s *Store) {
	putRecords(t, s, 4, 7, 20)
	expiring := makeRecord(9, 1, 20)
	expiring.ExpiresAt = 1000
	_, err := s.Put(expiring)
	require.NoError(t, err)
	s.PruneExpired(1000)
	s.DeleteOutside([]keyspace.Prefix{expiring.Key().Prefix(1), makeRecord(0, 1, 0).Key().Prefix(64)})
	s.SetState("kept", []byte("value"))
	s.SetState("deleted", nil)
}

func TestGoldenFiles(t *testing.T) {
	directory := t.TempDir()
	written := openFileFixture(t, directory)
	writeGoldenContents(t, written.Store)
	written.waitUntilIdle()
	for _, name := range []string{headerFileName, "store-00000000.log"} {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		if *updateGolden {
			require.NoError(t, os.WriteFile(filepath.Join(goldenDirectory, name), actual, fileio.PrivateMode))
		}
		expected, err := os.ReadFile(filepath.Join(goldenDirectory, name))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%s changed: that needs a new format version", name)
	}
	for _, source := range []string{"testdata/v1", "testdata/v2", goldenDirectory} {
		directory = t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
		golden := openFileFixture(t, directory)
		require.False(t, golden.IsDamaged())
		golden.writeFingerprints(Fingerprints{})
		require.Equal(t, hashContents(t, written.Store), hashContents(t, golden.Store))
	}
}

func TestUnknownVersionIsNotOverwritten(t *testing.T) {
	directory := t.TempDir()
	path, future := filepath.Join(directory, headerFileName), []byte(headerMagic+"\x04 another layout")
	require.NoError(t, os.WriteFile(path, future, fileio.PrivateMode))
	disk, err := OpenFileDisk(directory, nil)
	require.NoError(t, err)
	_, err = Open(disk)
	require.ErrorIs(t, err, ErrUnknownVersion)
	require.NoError(t, disk.Close())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, future, actual)
}

func TestDirectoryIsLockedAndPrivate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "store")
	f := openFileFixture(t, directory)
	_, err := OpenFileDisk(directory, nil)
	require.ErrorIs(t, err, ErrLocked)
	f.SetState("synced", []byte{1})
	f.waitUntilIdle()
	f.SetState("unsynced", []byte{1})
	require.Equal(t, []string{"synced"}, f.reopen(t).StateNames(""))

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.True(t, info.Mode() == fileio.PrivateMode || runtime.GOOS == "windows", "%s has mode %s", entry.Name(), info.Mode())
	}
}

func TestCompactionRemovesSegments(t *testing.T) {
	slowtest.Skip(t)
	f := openFileFixture(t, t.TempDir())
	for sequence := range uint64(10) {
		putRecords(t, f.Store, 500, sequence+1, 4000)
		f.waitUntilIdle()
		expected := hashContents(t, f.Store)
		f = f.reopen(t)
		require.False(t, f.IsDamaged())
		require.Equal(t, expected, hashContents(t, f.Store))
		require.LessOrEqual(t, len(f.files.log.listIndexes()), 5)
	}
}

func TestFileDamage(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(log *segmentSet) error
		isDamaged bool
	}{
		"torn tail":             {func(log *segmentSet) error { return os.WriteFile(log.buildPath(2), []byte("torn"), fileio.PrivateMode) }, false},
		"first segment removed": {func(log *segmentSet) error { return os.Remove(log.buildPath(0)) }, true},
		"last segment removed":  {func(log *segmentSet) error { return os.Remove(log.buildPath(1)) }, true},
		"segment truncated":     {func(log *segmentSet) error { return os.Truncate(log.buildPath(1), 1000) }, true},
		"header removed":        {func(log *segmentSet) error { return os.Remove(filepath.Join(log.directory, headerFileName)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := openFileFixture(t, t.TempDir())
			putRecords(t, f.Store, 700, 1, 4000)
			f.waitUntilIdle()
			require.NoError(t, f.files.Close())
			require.NoError(t, test.change(f.files.log))
			f = f.reopen(t)
			require.Equal(t, test.isDamaged, f.IsDamaged())
			require.Greater(t, f.index.recordCount, uint64(100))

			f.SetState("new key", []byte{1})
			f.waitUntilIdle()
			expected := hashContents(t, f.Store)
			f = f.reopen(t)
			require.False(t, f.IsDamaged())
			require.Equal(t, expected, hashContents(t, f.Store))
		})
	}
}

func TestSmallCommitsRarelyResizeALargeFile(t *testing.T) {
	f := openFileFixture(t, t.TempDir())
	putRecords(t, f.Store, 50, 1, 4000)
	sizes := map[int64]bool{}
	for sequence := range uint64(20) {
		putRecords(t, f.Store, 1, sequence+2, 100)
		f.waitUntilIdle()
		info, err := os.Stat(f.files.log.buildPath(0))
		require.NoError(t, err)
		sizes[info.Size()] = true
	}
	require.LessOrEqual(t, len(sizes), 2)
	expected := hashContents(t, f.Store)
	f = f.reopen(t)
	require.False(t, f.IsDamaged())
	require.Equal(t, expected, hashContents(t, f.Store))
}

func TestTornCommitBeforePaddingIsNoDamage(t *testing.T) {
	f := openFileFixture(t, t.TempDir())
	putRecords(t, f.Store, 50, 1, 4000)
	f.waitUntilIdle()
	expected, syncedEnd := hashContents(t, f.Store), f.pendingOffset
	putRecords(t, f.Store, 2, 2, 4000)
	f.waitUntilIdle()
	// The power failed when only the end of the commit had reached the disk.
	require.NoError(t, f.files.log.write(make([]byte, 512), syncedEnd))
	require.NoError(t, f.files.writeHeader(header{synced: syncedEnd}.encode()))
	require.NoError(t, f.files.marker.setOffset(syncedEnd))
	f = f.reopen(t)
	require.False(t, f.IsDamaged())
	require.Equal(t, expected, hashContents(t, f.Store))
}

func TestFileCommitIsRetriedAfterAnError(t *testing.T) {
	slowtest.Skip(t)
	f := openFileFixture(t, t.TempDir())
	blockingPath := f.files.log.buildPath(1)
	require.NoError(t, os.Mkdir(blockingPath, fileio.DirectoryMode))
	putRecords(t, f.Store, 700, 1, 4000)
	isDurable := false
	f.Sync(func() { isDurable = true })
	f.runUntil(func() bool { return f.Err() != nil })
	require.False(t, isDurable)
	require.NoError(t, os.Remove(blockingPath))
	f.runUntil(func() bool { return isDurable })
	require.NoError(t, f.Err())
	expected := hashContents(t, f.Store)
	require.Equal(t, expected, hashContents(t, f.reopen(t).Store))
}
