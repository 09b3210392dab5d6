//go:build linux

package promises

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

// All peers and commands keep a file from before the network had a root key.
func TestOriginalFileOutlivesItsKeyAndHosts(t *testing.T) {
	slowtest.Skip(t)
	r := prepareUpgradeRun(t)
	r.editNetworkFile(`(?ms)^version = 2(.*)^\[root\].*`, "version = 1$1")
	operatorFile, rootKeyFile, cacheDirectory := r.filePath+".operator", filepath.Join(t.TempDir(), "root.key"), t.TempDir()
	runProgram(t, "cp", r.filePath, operatorFile)
	r.supervisor.Command[slices.Index(r.supervisor.Command, r.filePath)] = operatorFile
	editNetwork := func(arguments ...string) {
		flags := []string{"--network", operatorFile, "--data-dir", r.supervisor.DataDirectory, "--root-key", rootKeyFile}
		runProgram(t, r.pollenPath, slices.Concat([]string{"network"}, arguments, flags)...)
	}
	readRecord := func(cacheDirectory string) {
		runProgram(t, r.pollenPath, "get", "--network", r.filePath, "--cache-dir="+cacheDirectory, "--timeout", getTimeout.String(), r.formatOwner()+"/file")
	}
	r.startProcesses()
	runProgram(t, r.pollenPath, "put", "--network", r.filePath, "--timeout", getTimeout.String(), "file", r.filePath)
	r.injectFaults([]fault{
		{"new key, address and bootstrap peer", func() {
			editNetwork("add-root-key")
			editNetwork("replace-key", "prepare")
			editNetwork("replace-key", "activate")
			*r.supervisor.getListenAddress() = r.allocateAddress()
			editNetwork("update", "--address", *r.supervisor.getListenAddress(), "--bootstrap", *r.peers[1].getListenAddress())
			r.restartGracefully(r.supervisor)
			r.waitForResponse(r.supervisor, "/metrics", "pollen_registered_peers 10\n")
			r.waitForResponse(r.supervisor, "/metrics", "pollen_groups_with_old_key 0\n")
		}},
		{"old key revoked", func() {
			editNetwork("replace-key", "retire")
			r.restartGracefully(r.supervisor)
			readRecord("")
			readRecord(cacheDirectory)
		}},
	}, 1)

	// No host of the original file is left, and the client has only its saved update.
	r.killProcesses(r.supervisor, r.peers[0])
	routeFiles, err := filepath.Glob(filepath.Join(cacheDirectory, "routes-*"))
	require.NoError(t, err)
	require.Len(t, routeFiles, 1)
	require.NoError(t, os.Remove(routeFiles[0]))
	readRecord(cacheDirectory)

	// Only their own saved updates let the peers accept their routes.
	r.killProcesses(r.peers[1:]...)
	r.restartProcesses(r.peers...)
	readRecord("")
}
