//go:build linux

package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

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
