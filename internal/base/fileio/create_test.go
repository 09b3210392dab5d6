package fileio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// What a concurrent reader can see is what a kill can leave.
func TestCreatedFileIsNeverIncomplete(t *testing.T) {
	directory, data := t.TempDir(), make([]byte, 8<<20)
	path := filepath.Join(directory, "key")
	var writers sync.WaitGroup
	writers.Go(func() { assert.NoError(t, Create(path, data, PrivateMode)) })
	info, err := os.Stat(path)
	for err != nil && !t.Failed() {
		info, err = os.Stat(path)
	}
	writers.Wait()
	require.NoError(t, err)
	require.EqualValues(t, len(data), info.Size())

	require.ErrorIs(t, Create(path, nil, PrivateMode), fs.ErrExist)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestFileIsWrittenWhereChmodIsRefused(t *testing.T) {
	setMode = func(*os.File, os.FileMode) error { return errors.ErrUnsupported }
	defer func() { setMode = (*os.File).Chmod }()
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, Create(path, nil, PrivateMode))
	require.NoError(t, Replace(path, nil, PrivateMode))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, runtime.GOOS == "windows" || info.Mode()&^PrivateMode == 0, "mode is %s", info.Mode())
}
