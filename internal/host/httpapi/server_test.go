package httpapi_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/host/httpapi"
)

// On Windows, a file that is open can be neither replaced nor removed.
func TestURLFileIsUpdatedWhileAScannerHasItOpen(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, httpapi.URLFileName)
	require.NoError(t, os.WriteFile(path, []byte("http://127.0.0.1:1\n"), 0o600))
	scanner, err := os.Open(path)
	require.NoError(t, err)
	defer scanner.Close()

	server, err := httpapi.Start(httpapi.DefaultAddress, directory, nil, nil)
	require.NoError(t, err)
	defer server.Close()
	endpoint, err := httpapi.FindEndpoint(directory)
	require.NoError(t, err)
	require.Equal(t, server.Endpoint, endpoint)
}
