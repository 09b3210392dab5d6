// Package overlay lets tests build programs with a deliberate bug, without changing the source tree.
package overlay

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Write returns the path of a `go build -overlay` file that changes the file at sourcePath.
// replacements holds pairs of a text that occurs once there and of its replacement.
func Write(t *testing.T, sourcePath string, replacements ...string) string {
	t.Helper()
	sourcePath, err := filepath.Abs(sourcePath)
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	for pair := range slices.Chunk(replacements, 2) {
		require.Equal(t, 1, strings.Count(string(source), pair[0]), "%s must contain %q once", sourcePath, pair[0])
	}

	patchedPath, overlayPath := filepath.Join(t.TempDir(), "patched.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(patchedPath, []byte(strings.NewReplacer(replacements...).Replace(string(source))), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
