package fileio

import (
	"io/fs"
	"os"
	"path/filepath"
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
