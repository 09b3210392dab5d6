//go:build linux

package main

import (
	"bufio"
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
	"pollen.example/pollen/internal/testnet/overlay"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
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
	slowtest.Skip(t)
	t.Parallel()
	directory := t.TempDir()
	runAndExpect(t, 0, testnetPath, "run", colluderScenario, "--dir", directory)
	assert.Equal(t, []string{"history.jsonl", "processes.log", "report.json"}, listFileNames(t, directory))
	runAndExpect(t, 0, testnetPath, "check", filepath.Join(directory, "history.jsonl"))
}

func TestRunReadsTheRecordsOfSeededStores(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	runAndExpect(t, 0, testnetPath, "run", colluderScenario, "--seed-stores", "--dir", t.TempDir())
}

// buildMutant returns a pollen-testnet with one replacement in the file at path, below the module root.
func buildMutant(t *testing.T, path, original, replacement string) (program string) {
	t.Helper()
	directory := t.TempDir()
	runAndExpect(t, 0, "go", "build", "-overlay", overlay.Write(t, filepath.Join("../..", path), original, replacement), "-o", directory, ".")
	return filepath.Join(directory, "pollen-testnet")
}

func TestCheckerFlagsABuildWithTooSmallAQuorum(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	directory := t.TempDir()
	historyPath := filepath.Join(directory, "history.jsonl")
	mutant := buildMutant(t, "internal/format/ring/config.go", "2*c.Size()/3 + 1", "1")
	runAndExpect(t, exitFailure, mutant, "run", colluderScenario, "--dir", directory)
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

// machineRun is a run whose machines have loopback addresses of their own, outside the emulated address plan.
type machineRun struct {
	*testing.T
	directory string
	arguments []string
}

func newMachineRun(t *testing.T, scenarioPath string, machineCount, firstAddress int) *machineRun {
	directory, hosts := t.TempDir(), ""
	for index := range machineCount {
		hosts += fmt.Sprintf("127.255.%d.%d:3000\n", os.Getpid()%256, firstAddress+index)
	}
	hostsPath := filepath.Join(directory, "hosts")
	require.NoError(t, os.WriteFile(hostsPath, []byte(hosts), 0o600))
	return &machineRun{t, directory, []string{
		testnetPath, "run", scenarioPath, "--hosts", hostsPath, "--start", time.Now().Add(2 * time.Second).Format(time.RFC3339),
	}}
}

func (r *machineRun) getDirectory(index int) string {
	return filepath.Join(r.directory, strconv.Itoa(index))
}

func (r *machineRun) buildCommand(index int) []string {
	return slices.Concat(r.arguments, []string{"--index", strconv.Itoa(index), "--dir", r.getDirectory(index)})
}

// machineReport holds the fields of the report that the tests read.
type machineReport struct {
	AuditedKeys int `json:"audited_keys"`
	Setup       struct {
		PreloadedVersions int `json:"preloaded_versions"`
	}
	Check     check.Result
	Missing   []int       `json:"missing_machines"`
	Restarted []int       `json:"restarted_machines"`
	Paused    map[int]int `json:"paused_machines_s"`
}

func (r *machineRun) readReport() (report machineReport) {
	data, err := os.ReadFile(filepath.Join(r.getDirectory(0), "report.json"))
	require.NoError(r, err)
	require.NoError(r, json.Unmarshal(data, &report))
	return report
}

func TestRunOnSeveralMachines(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const machineCount, peerCount = 3, 32
	r := newMachineRun(t, "testdata/machines.toml", machineCount, 1)
	assert.Contains(t, runAndExpect(t, exitFailure, testnetPath, r.buildCommand(machineCount)[1:]...), "--index is 3, expected 0 to 2")
	workers := []*exec.Cmd{startInBackground(t, r.buildCommand(1)...), startInBackground(t, r.buildCommand(2)...)}
	runAndExpect(t, 0, testnetPath, r.buildCommand(0)[1:]...)
	for _, worker := range workers {
		require.NoError(t, worker.Wait())
	}
	report := r.readReport()
	assert.Equal(t, 3*peerCount, report.Setup.PreloadedVersions)
	assert.GreaterOrEqual(t, report.AuditedKeys, 3*peerCount)
}

func TestRunLoadsTheKeysOfAMachineLostBeforeGenesis(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const lostIndex, recordCount = 2, 128
	r := newMachineRun(t, "testdata/early_loss.toml", 5, 21)
	r.arguments = append(r.arguments, "--machine-timeout", "5s")
	for _, index := range []int{1, 3, 4} {
		startInBackground(t, r.buildCommand(index)...)
	}
	runAndExpect(t, 0, testnetPath, r.buildCommand(0)[1:]...)
	report := r.readReport()
	assert.Equal(t, []int{lostIndex}, report.Missing)
	assert.Equal(t, recordCount, report.Setup.PreloadedVersions)
	assert.Less(t, report.Check.Unverified, report.AuditedKeys, "only the answers for the lost machine's own keys")
}

func TestRunSurvivesAMachineLostDuringGenesis(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	runAndKillMachine(t, "waiting for the ring", 41)
}

func TestRunSurvivesAMachineLostDuringThePreload(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	runAndKillMachine(t, "preloading", 31)
}

func TestPeakAndStormAllows20MissingAnd20PausedMachines(t *testing.T) {
	loaded, err := scenario.Load("../../scenarios/peak_and_storm.toml")
	require.NoError(t, err)
	assert.Equal(t, []int{20, 20}, []int{loaded.Expect.MaxMissingMachines, loaded.Expect.MaxPausedMachines})
}

// runAndKillMachine kills one worker when it prints progressText, and requires that the run passes.
func runAndKillMachine(t *testing.T, progressText string, firstAddress int) {
	const lostIndex, recordCount = 2, 128
	r := newMachineRun(t, "testdata/preload_loss.toml", 5, firstAddress)
	r.arguments = append(r.arguments, "--machine-timeout", "5s")
	first := startInBackground(t, r.buildCommand(0)...)
	for _, index := range []int{1, 3, 4} {
		startInBackground(t, r.buildCommand(index)...)
	}
	lost := exec.CommandContext(t.Context(), testnetPath, r.buildCommand(lostIndex)[1:]...)
	progress, err := lost.StdoutPipe()
	require.NoError(t, err)
	lost.Stderr = lost.Stdout
	require.NoError(t, lost.Start())
	for lines := bufio.NewScanner(progress); !strings.Contains(lines.Text(), progressText); {
		require.True(t, lines.Scan())
	}
	require.NoError(t, lost.Process.Kill())
	require.Error(t, lost.Wait())
	require.NoError(t, first.Wait())
	report := r.readReport()
	assert.Equal(t, []int{lostIndex}, report.Missing)
	assert.GreaterOrEqual(t, report.Setup.PreloadedVersions, recordCount)
}

func TestRunSurvivesAPauseAndARestartOfMachines(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	r := newMachineRun(t, "testdata/machine_faults.toml", 3, 11)
	restarted, paused := startInBackground(t, r.buildCommand(1)...), startInBackground(t, r.buildCommand(2)...)
	first := startInBackground(t, r.buildCommand(0)...)
	for index := range 3 {
		require.Eventually(t, func() bool {
			markers, _ := filepath.Glob(filepath.Join(r.getDirectory(index), "running-*"))
			return len(markers) > 0
		}, commandTimeout, pollInterval)
	}
	time.Sleep(4 * time.Second) // The load starts 2 s after the last marker.
	require.NoError(t, paused.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, restarted.Process.Kill())
	require.Error(t, restarted.Wait())
	time.Sleep(5 * time.Second) // It exceeds lookup_timeout_s.
	require.NoError(t, paused.Process.Signal(syscall.SIGCONT))
	runAndExpect(t, 0, testnetPath, r.buildCommand(1)[1:]...)
	require.NoError(t, first.Wait())
	report := r.readReport()
	assert.Equal(t, [][]int{{1}, {1}}, [][]int{report.Missing, report.Restarted})
	assert.GreaterOrEqual(t, report.Paused[2], 4)
	assert.Positive(t, report.Check.Unverified)
}
