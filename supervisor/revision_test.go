package supervisor_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/supervisor"
)

// saveUpdate stores the update and the resets of file in dataDirectory, as a supervisor does when a peer sends it.
func saveUpdate(t *testing.T, dataDirectory string, file *netfile.File) *ring.Network {
	network, err := file.ParseNetwork()
	require.NoError(t, err)
	writeFile := func(kind string, value wire.Value) {
		const formatVersion = 1
		path := filepath.Join(dataDirectory, fmt.Sprintf("network-%s-%x", kind, network.ID[:8]))
		require.NoError(t, os.WriteFile(path, append([]byte{formatVersion}, wire.Encode(value)...), 0o600))
	}
	writeFile("update", network.Update)
	if network.Resets != nil {
		writeFile("resets", network.Resets)
	}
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
	network, err := expected.ParseNetwork()
	require.NoError(t, err)
	rootKey, err := keyfile.Load(filepath.Join(f.DataDirectory, supervisor.RootKeyFileName))
	require.NoError(t, err)
	resets, err := network.Resets.Append(network.ID, rootKey, rootKey.ID(), []ring.ResetRange{{}}, time.Now())
	require.NoError(t, err)
	expected.SetResets(resets)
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

func TestEditOnTheMachineOfTheRootKeyReinstatesNoRevokedKey(t *testing.T) {
	f := createKeyFiles(t)
	offline := supervisor.NetworkEditor{
		NetworkFile: filepath.Join(t.TempDir(), "outdated.toml"), DataDirectory: t.TempDir(),
		RootKeyFile: filepath.Join(f.DataDirectory, supervisor.RootKeyFileName),
	}
	outdated, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	require.NoError(t, outdated.Write(offline.NetworkFile))
	require.NoError(t, f.PrepareKey())
	require.NoError(t, f.ActivateKey())
	require.NoError(t, f.RetireKeys())
	expected, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)

	require.NoError(t, offline.UpdateHosts("", []string{"127.0.0.5:7401"}))
	actual, err := netfile.Read(offline.NetworkFile)
	require.NoError(t, err)
	require.Equal(t, expected.Supervisor, actual.Supervisor)
	require.Equal(t, []string{"127.0.0.5:7401"}, actual.Bootstrap)
}

func TestConcurrentEditsAllTakeEffect(t *testing.T) {
	const editCount = 12
	f := createKeyFiles(t)
	var edits errgroup.Group
	for index := range editCount {
		edits.Go(func() error {
			return f.AddSupervisor(fmt.Sprintf("127.0.1.%d:7400", index), keyfile.Generate().ID().String())
		})
	}
	require.NoError(t, edits.Wait())
	file, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	require.Len(t, file.ExtraSupervisors, editCount)
}

func TestEditPublishesNoResetOfARehearsal(t *testing.T) {
	f := createKeyFiles(t)
	rehearsal, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	network, err := rehearsal.ParseNetwork()
	require.NoError(t, err)
	rootKeyPath := filepath.Join(f.DataDirectory, supervisor.RootKeyFileName)
	rootKey, err := keyfile.Load(rootKeyPath)
	require.NoError(t, err)
	resets, err := network.Resets.Append(network.ID, rootKey, rootKey.ID(), []ring.ResetRange{{}}, time.Now())
	require.NoError(t, err)
	rehearsal.SetResets(resets)
	rehearsal.WriteSignedCopy(rootKeyPath)

	require.NoError(t, f.UpdateHosts("", nil))
	edited, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	require.Nil(t, edited.Resets)
	// The reset may also be real, so the copy keeps it for the next one.
	_, signed, err := netfile.ReadSignedCopy(rootKeyPath, network.ID)
	require.NoError(t, err)
	require.Equal(t, edited.Root.Revision, signed.Revision)
	require.True(t, signed.Resets.Includes(resets))
}
