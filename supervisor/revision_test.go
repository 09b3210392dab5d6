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
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
	"pollen.example/pollen/supervisor"
)

// saveUpdate stores the update of file in dataDirectory, as a supervisor does when a peer sends it.
func saveUpdate(t *testing.T, dataDirectory string, file *netfile.File) *ring.Network {
	network, err := file.ParseNetwork()
	require.NoError(t, err)
	path := filepath.Join(dataDirectory, fmt.Sprintf("network-update-%x", network.ID[:8]))
	const formatVersion = 1
	require.NoError(t, os.WriteFile(path, append([]byte{formatVersion}, wire.Encode(network.Update)...), 0o600))
	return network
}

func TestEditOutranksASavedRevisionOfAFastClock(t *testing.T) {
	f := createKeyFiles(t)
	file, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	rootKey, err := keyfile.Load(filepath.Join(f.DataDirectory, supervisor.RootKeyFileName))
	require.NoError(t, err)
	require.NoError(t, file.Sign(rootKey, time.Now().Add(2*time.Hour)))
	later := saveUpdate(t, f.DataDirectory, file)

	require.NoError(t, f.PrepareKey())
	file, err = netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	require.Greater(t, file.Root.Revision, later.Revision)
}

func TestEditOfAnOutdatedCopyKeepsTheChangesOfOtherMachines(t *testing.T) {
	f := createKeyFiles(t)
	readFile := func() *netfile.File {
		file, err := netfile.Read(f.NetworkFile)
		require.NoError(t, err)
		return file
	}
	const stolenAddress, addedAddress = "127.0.0.2:7400", "127.0.0.3:7400"
	require.NoError(t, f.AddSupervisor(stolenAddress, keyfile.Generate().ID().String()))
	outdated := readFile()
	require.NoError(t, f.AddSupervisor(addedAddress, keyfile.Generate().ID().String()))
	require.NoError(t, f.RemoveSupervisor(stolenAddress))
	require.NoError(t, f.RetireKeys())
	require.NoError(t, f.PrepareKey())
	require.NoError(t, f.UpdateHosts("127.0.0.4:7400", []string{"127.0.0.5:7401"}))
	expected := readFile()
	saveUpdate(t, f.DataDirectory, expected)

	require.NoError(t, outdated.Write(f.NetworkFile))
	require.NoError(t, f.UpdateHosts("", nil))
	actual := readFile()
	require.Greater(t, actual.Root.Revision, expected.Root.Revision)
	actual.Root = expected.Root
	require.Equal(t, expected, actual)

	outdated.Bootstrap = []string{"127.0.0.6:7401"}
	require.NoError(t, outdated.Write(f.NetworkFile))
	require.ErrorContains(t, f.UpdateHosts("", nil), "undo the edit")
}
