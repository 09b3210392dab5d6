package supervisor_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/supervisor"
)

func TestCopyOfANewDirectoryCreatesTheRingAfterItsConfirmation(t *testing.T) {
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
	require.Contains(t, status.Summary, "pollen network confirm-new")

	require.NoError(t, supervisor.ConfirmNewNetwork(network, copied))
	running, err = supervisor.Start(network, supervisor.Options{DataDirectory: copied})
	require.NoError(t, err)
	defer running.Close()
	member, err := peer.Start(network, peer.Options{DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer member.Close()
	require.Eventually(t, func() bool {
		status, err := running.Status()
		return err == nil && status.Health == "ok"
	}, 2*time.Minute, 50*time.Millisecond)
	require.NoError(t, running.Close())
	require.ErrorContains(t, supervisor.ConfirmNewNetwork(network, copied), "has had a ring")
}
