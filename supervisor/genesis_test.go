package supervisor_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/supervisor"
)

func TestCopyOfANewDirectoryAsksForAReset(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	network, err := supervisor.CreateNetwork(original, filepath.Join(t.TempDir(), "network.toml"),
		supervisor.Genesis{Address: freeport.FindAddress(t), GenesisPeers: 1, LocalTiming: true})
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	running, err := supervisor.Start(network, supervisor.Options{DataDirectory: copied})
	require.NoError(t, err)
	status, err := running.Status()
	require.NoError(t, err)
	require.NoError(t, running.Close())
	require.Contains(t, status.Summary, "pollen ring reset")
}
