package store

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectoryStaysLockedAfterItsLockFileIsDeleted(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not remove open files")
	}
	directory := t.TempDir()
	openFileFixture(t, directory)
	require.NoError(t, os.Remove(filepath.Join(directory, lockFileName)))
	_, err := OpenFileDisk(directory, nil)
	require.ErrorIs(t, err, ErrLocked)
}

func TestCommitThatHangsIsReported(t *testing.T) {
	f := openFileFixture(t, t.TempDir())
	f.files.commitMutex.Lock()
	f.SetState("key", []byte{1})
	f.Sync(func() {})
	f.runUntil(func() bool { return f.running != nil })
	require.NoError(t, f.files.CheckProgress())
	f.files.commitStartedAt.Store(new(f.files.commitStartedAt.Load().Add(-CommitTimeout - time.Second)))
	require.ErrorContains(t, f.files.CheckProgress(), "has not completed a write")
	f.files.commitMutex.Unlock()
	f.waitUntilIdle()
	require.NoError(t, f.files.CheckProgress())
}
