package store

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadLeavesTheAccessTime(t *testing.T) {
	f := openFileFixture(t, t.TempDir())
	putRecords(t, f.Store, 1, 1, 10)
	f.waitUntilIdle()
	path, accessedAt := f.files.log.buildPath(0), time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(path, accessedAt, time.Time{}))
	hashContents(t, f.Store)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.Equal(t, accessedAt, time.Unix(status.Atim.Unix()))
}

func TestFailedSyncIsReported(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.ErrorIs(t, syncData(writer), syscall.EINVAL)
	require.NoError(t, writer.Close())
	require.Error(t, syncData(writer))
}
