//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/check"
)

const colluderScenario = "testdata/colluders.toml"

func listFileNames(t *testing.T, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestRunToleratesColluders(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runAndExpect(t, 0, testnetPath, "run", colluderScenario, "--dir", directory)
	assert.Equal(t, []string{"history.jsonl", "processes.log", "report.json"}, listFileNames(t, directory))
	runAndExpect(t, 0, testnetPath, "check", filepath.Join(directory, "history.jsonl"))
}

// buildWithQuorumOfOne returns a pollen-testnet in which one vote decides a lookup.
func buildWithQuorumOfOne(t *testing.T) (program string) {
	t.Helper()
	const sourcePath, quorumFormula = "../../internal/ring/config.go", "2*c.Size()/3 + 1"
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Contains(t, string(source), quorumFormula)
	directory := t.TempDir()
	mutantPath, overlayPath := filepath.Join(directory, "config.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutantPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	require.NoError(t, os.WriteFile(mutantPath, []byte(strings.Replace(string(source), quorumFormula, "1", 1)), 0o600))
	runAndExpect(t, 0, "go", "build", "-overlay", overlayPath, "-o", directory, ".")
	return filepath.Join(directory, "pollen-testnet")
}

func TestCheckerFlagsABuildWithTooSmallAQuorum(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	historyPath := filepath.Join(directory, "history.jsonl")
	runAndExpect(t, exitFailure, buildWithQuorumOfOne(t), "run", colluderScenario, "--dir", directory)
	runAndExpect(t, exitFailure, testnetPath, "check", historyPath)
	result, err := check.File(historyPath)
	require.NoError(t, err)
	assert.Positive(t, result.RolledBack+result.FalseNotFound)
}

func TestChildrenEndWithTheRunner(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			directory := t.TempDir()
			runner := startInBackground(t, testnetPath, "run", colluderScenario, "--dir", directory)
			var children []*process.Process
			require.Eventually(t, func() bool {
				children, _ = (&process.Process{Pid: int32(runner.Process.Pid)}).Children()
				return len(children) > 10
			}, commandTimeout, pollInterval)
			require.NoError(t, children[0].Suspend())
			require.NoError(t, runner.Process.Signal(signal))
			require.Error(t, runner.Wait())
			require.Eventually(t, func() bool {
				return !slices.ContainsFunc(children, func(child *process.Process) bool { return isRunning(int(child.Pid)) })
			}, commandTimeout, pollInterval)
			if signal == syscall.SIGINT {
				assert.NotContains(t, strings.Join(listFileNames(t, directory), " "), "disks-")
			}
		})
	}
}

func TestRunOnSeveralMachines(t *testing.T) {
	t.Parallel()
	// Each machine has a loopback address of its own, outside the emulated address plan.
	const machineCount, peerCount = 3, 32
	directory, hosts, start := t.TempDir(), "", time.Now().Add(2*time.Second)
	for index := range machineCount {
		hosts += fmt.Sprintf("127.255.%d.%d:3000\n", os.Getpid()%256, index+1)
	}
	hostsPath := filepath.Join(directory, "hosts")
	require.NoError(t, os.WriteFile(hostsPath, []byte(hosts), 0o600))
	buildCommand := func(index int) []string {
		return []string{
			testnetPath, "run", "testdata/machines.toml", "--hosts", hostsPath, "--index", strconv.Itoa(index),
			"--dir", filepath.Join(directory, strconv.Itoa(index)), "--start", start.Format(time.RFC3339),
		}
	}
	assert.Contains(t, runAndExpect(t, exitFailure, testnetPath, buildCommand(machineCount)[1:]...), "--index is 3, expected 0 to 2")
	workers := []*exec.Cmd{startInBackground(t, buildCommand(1)...), startInBackground(t, buildCommand(2)...)}
	runAndExpect(t, 0, testnetPath, buildCommand(0)[1:]...)
	for _, worker := range workers {
		require.NoError(t, worker.Wait())
	}

	var report struct {
		AuditedKeys int `json:"audited_keys"`
		Setup       struct {
			PreloadedVersions int `json:"preloaded_versions"`
		}
	}
	data, err := os.ReadFile(filepath.Join(directory, "0", "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &report))
	assert.Equal(t, 3*peerCount, report.Setup.PreloadedVersions)
	assert.GreaterOrEqual(t, report.AuditedKeys, 3*peerCount)
}
