package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/fileio"
)

// waitForNextTimestamp returns once the clock of the file system has advanced.
func waitForNextTimestamp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock")
	readClock := func() time.Time {
		require.NoError(t, os.WriteFile(path, []byte{1}, fileio.PrivateMode))
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.ModTime()
	}
	start := readClock()
	require.Eventually(t, func() bool { return readClock().After(start) }, time.Minute, time.Millisecond)
}

func TestRestoredFilesAreDetectedUntilMarkedOriginal(t *testing.T) {
	changedNames := []string{headerFileName, "store-00000000.log"}
	allNames := append([]string{lockFileName}, changedNames...)
	for name, test := range map[string]struct {
		fileNames []string
		writeFile func(string, []byte, os.FileMode) error
	}{
		"all files replaced":     {allNames, fileio.Replace},
		"all files overwritten":  {allNames, os.WriteFile},
		"changed files replaced": {changedNames, fileio.Replace},
		"changed files overwritten with their times": {changedNames, func(path string, data []byte, mode os.FileMode) error {
			require.NoError(t, os.WriteFile(path, data, mode))
			return os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			original, renamed := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "store")
			f := openFileFixture(t, original)
			f.SetState("key", []byte{1})
			f.MarkOriginal()
			f.waitUntilIdle()
			require.NoError(t, f.files.Close())
			require.NoError(t, os.Rename(original, renamed))
			waitForNextTimestamp(t)
			f = openFileFixture(t, renamed)
			require.False(t, f.IsRestored(), "a renamed directory is the original")
			require.NoError(t, f.files.Close())

			for _, fileName := range test.fileNames {
				data, err := os.ReadFile(filepath.Join(renamed, fileName))
				require.NoError(t, err)
				require.NoError(t, test.writeFile(filepath.Join(renamed, fileName), data, fileio.PrivateMode))
			}
			for range 2 {
				f = f.reopen(t)
				require.True(t, f.IsRestored())
				require.Equal(t, []byte{1}, f.State("key"))
				f.waitUntilIdle()
			}
			f.MarkOriginal()
			f.waitUntilIdle()
			require.False(t, f.reopen(t).IsRestored())
		})
	}
}
