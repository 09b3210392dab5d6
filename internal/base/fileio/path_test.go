//go:build unix

package fileio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesFollowSymbolicLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("volume/data", DirectoryMode))
	require.NoError(t, os.Symlink("volume/data", "directory"))
	require.NoError(t, os.Symlink("../target", "directory/link"))
	for _, path := range []string{"directory/link", "directory/../target", "volume/data/link"} {
		require.NoError(t, Replace(path, []byte(path), PublicMode))
		data, err := Read("volume/target")
		require.NoError(t, err)
		require.Equal(t, path, string(data))
	}
	require.ErrorIs(t, Create("directory/link", nil, PublicMode), os.ErrExist)
	require.NoError(t, Create("directory/../new/file", nil, PublicMode))
	resolved, err := ResolvePath("directory/..")
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(resolved, "new", "file"))

	require.NoError(t, os.Symlink("cycle", "cycle"))
	require.ErrorContains(t, Replace("cycle", nil, PublicMode), "symbolic links")
}

func TestUnchangedCacheIsNotWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cache")
	writeCache := func(content string) os.FileInfo {
		require.NoError(t, ReplaceCache(path, []byte(content)))
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info
	}
	require.True(t, os.SameFile(writeCache("first"), writeCache("first")))
	require.False(t, os.SameFile(writeCache("first"), writeCache("second")))
}
