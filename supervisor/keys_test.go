package supervisor_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/supervisor"
)

// keyFiles are the files of a network whose supervisor does not run.
type keyFiles struct {
	supervisor.NetworkEditor

	t *testing.T
}

func createKeyFiles(t *testing.T) keyFiles {
	editor := supervisor.NetworkEditor{DataDirectory: t.TempDir(), NetworkFile: filepath.Join(t.TempDir(), "network.toml")}
	_, err := supervisor.CreateNetwork(editor.DataDirectory, editor.NetworkFile, supervisor.Genesis{Address: "127.0.0.1:7400"})
	require.NoError(t, err)
	return keyFiles{editor, t}
}

// readKeys returns the content of the supervisor's key files by name.
func (f keyFiles) readKeys() map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(f.DataDirectory, "supervisor*.key"))
	require.NoError(f.t, err)
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[filepath.Base(path)], err = os.ReadFile(path)
		require.NoError(f.t, err)
	}
	return contents
}

func (f keyFiles) writeKey(name string, content []byte) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.DataDirectory, name), content, 0o600))
}

// requireOnlyKeyAccepted checks that the network file accepts supervisor.key and no other key.
func (f keyFiles) requireOnlyKeyAccepted() {
	keys := f.readKeys()
	require.Len(f.t, keys, 1)
	key, err := keyfile.Parse(keys["supervisor.key"])
	require.NoError(f.t, err)
	file, err := netfile.Read(f.NetworkFile)
	require.NoError(f.t, err)
	require.Equal(f.t, key.ID().String(), file.Supervisor.Key)
	require.Empty(f.t, file.Supervisor.PreviousKeys)
}

func TestReplacementEndsWithAKeyThatNoEarlierCopyHolds(t *testing.T) {
	for name, interrupt := range map[string]func(f keyFiles){
		"after prepare": func(keyFiles) {},
		"after activate has written the network file": func(f keyFiles) {
			prepared := f.readKeys()
			require.NoError(f.t, f.ActivateKey())
			for name, content := range prepared {
				f.writeKey(name, content)
			}
		},
		"before activate has removed the prepared key": func(f keyFiles) {
			require.NoError(f.t, f.ActivateKey())
			f.writeKey("supervisor.next.key", f.readKeys()["supervisor.key"])
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := createKeyFiles(t)
			require.NoError(t, f.PrepareKey())
			interrupt(f)
			stolen := f.readKeys()
			require.NoError(t, f.PrepareKey())
			require.NoError(t, f.ActivateKey())
			require.NoError(t, f.RetireKeys())
			f.requireOnlyKeyAccepted()
			for stolenName, content := range stolen {
				require.NotEqual(t, content, f.readKeys()["supervisor.key"], stolenName)
			}
		})
	}
}

func TestRetireNeedsTheActivation(t *testing.T) {
	f := createKeyFiles(t)
	require.NoError(t, f.PrepareKey())
	require.ErrorContains(t, f.RetireKeys(), "is not active")

	prepared := f.readKeys()
	require.NoError(t, f.ActivateKey())
	for name, content := range prepared {
		f.writeKey(name, content)
	}
	require.NoError(t, f.RetireKeys(), "the activation was interrupted")
	f.requireOnlyKeyAccepted()
}

func TestActivateRefusesAKeyThatTheFileDoesNotList(t *testing.T) {
	f := createKeyFiles(t)
	f.writeKey("supervisor.next.key", keyfile.Format(keyfile.Generate()))
	require.ErrorIs(t, f.ActivateKey(), supervisor.ErrNotPrepared)
}

func TestReplacementLeavesTheKeysOfAnotherNetwork(t *testing.T) {
	f, other := createKeyFiles(t), createKeyFiles(t)
	require.NoError(t, other.PrepareKey())
	expected := other.readKeys()
	invalid := supervisor.NetworkEditor{NetworkFile: f.NetworkFile, DataDirectory: other.DataDirectory, RootKeyFile: filepath.Join(f.DataDirectory, supervisor.RootKeyFileName)}
	require.ErrorContains(t, invalid.PrepareKey(), "does not list")
	require.ErrorContains(t, invalid.ActivateKey(), "does not list")
	require.Equal(t, expected, other.readKeys())
}

func TestLostKeyCanBeReplaced(t *testing.T) {
	f := createKeyFiles(t)
	require.NoError(t, os.Remove(filepath.Join(f.DataDirectory, "supervisor.key")))
	require.NoError(t, f.PrepareKey())
	require.NoError(t, f.ActivateKey())
	require.NoError(t, f.RetireKeys())
	f.requireOnlyKeyAccepted()
}

func TestUpdateRefusesAFileFromBeforeAReplacement(t *testing.T) {
	f := createKeyFiles(t)
	outdated, err := netfile.Read(f.NetworkFile)
	require.NoError(t, err)
	require.NoError(t, f.PrepareKey())
	require.NoError(t, f.ActivateKey())
	require.NoError(t, outdated.Write(f.NetworkFile))
	// With this copy, the edit would start from the newest file.
	require.NoError(t, os.Remove(filepath.Join(f.DataDirectory, "root.key.signed.toml")))
	require.ErrorContains(t, f.UpdateHosts("127.0.0.1:7500", nil), "does not list")
}
