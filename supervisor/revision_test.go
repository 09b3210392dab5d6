package supervisor_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyfile"
	"pollen.example/pollen/internal/netfile"
	"pollen.example/pollen/internal/wire"
	"pollen.example/pollen/supervisor"
)

func TestEditOutranksASavedRevisionOfAFastClock(t *testing.T) {
	f := createKeyFiles(t)
	file, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	rootKey, err := keyfile.Load(filepath.Join(f.DataDirectory, supervisor.RootKeyFileName))
	require.NoError(t, err)
	require.NoError(t, file.Sign(rootKey, time.Now().Add(2*time.Hour)))
	later, err := file.ParseNetwork()
	require.NoError(t, err)
	// The supervisor has saved the update that a peer has sent, after its format version.
	path := filepath.Join(f.DataDirectory, fmt.Sprintf("network-update-%x", later.ID[:8]))
	require.NoError(t, os.WriteFile(path, append([]byte{1}, wire.Encode(later.Update)...), 0o600))

	require.NoError(t, f.PrepareKey())
	file, err = netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	require.Greater(t, file.Root.Revision, later.Revision)
}
