//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/localnet"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func startLocalNetwork(t *testing.T, directory string, flags ...string) []localnet.Process {
	t.Helper()
	runAndExpect(t, 0, testnetPath, append([]string{"up", "--dir", directory}, flags...)...)
	t.Cleanup(func() { runAndExpect(t, 0, testnetPath, "down", "--dir", directory) })
	processes, err := localnet.ReadProcesses(directory)
	require.NoError(t, err)
	return processes
}

// callAPI returns the body of a 200 response, and otherwise false.
func callAPI(t *testing.T, p localnet.Process, method, path, body string) (string, bool) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, p.APIURL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+p.APIToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error(), false
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return string(data), err == nil && response.StatusCode == http.StatusOK
}

// saveTestRecord saves "hello" through p and returns the address of the record.
func saveTestRecord(t *testing.T, p localnet.Process) string {
	t.Helper()
	body, isSaved := callAPI(t, p, http.MethodPut, "/v1/records/self/greeting", "hello")
	require.True(t, isSaved, body)
	var saved struct{ Owner string }
	require.NoError(t, json.Unmarshal([]byte(body), &saved))
	return saved.Owner + "/greeting"
}

// isRunning reports false for a zombie, which has no command line.
func isRunning(pid int) bool {
	commandLine, _ := (&process.Process{Pid: int32(pid)}).Cmdline()
	return commandLine != ""
}

func startInBackground(t *testing.T, command ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

func TestRecordedCommandRestartsAPeerAndDownFindsIt(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	directory := t.TempDir()
	processes := startLocalNetwork(t, directory, "--peers", "8", "--group-size", "4")
	require.Len(t, processes, 9)
	address := saveTestRecord(t, processes[1])
	assert.Contains(t, runAndExpect(t, exitFailure, testnetPath, "up", "--dir", directory, "--peers", "8"), "are running")

	target := processes[2]
	require.NoError(t, syscall.Kill(target.PID, syscall.SIGKILL))
	require.Eventually(t, func() bool { return !isRunning(target.PID) }, commandTimeout, pollInterval)
	restarted := startInBackground(t, target.Command...)
	require.Eventually(t, func() bool {
		body, isFound := callAPI(t, target, http.MethodGet, "/v1/records/"+address, "")
		return isFound && body == "hello"
	}, commandTimeout, pollInterval)

	require.NoError(t, syscall.Kill(processes[3].PID, syscall.SIGSTOP))
	assert.Contains(t, runAndExpect(t, 0, testnetPath, "down", "--dir", directory), "Stopped 9 processes")
	assert.False(t, isRunning(restarted.Process.Pid))
	for _, p := range processes {
		assert.False(t, isRunning(p.PID), p.Command)
	}
}

func TestUpRestartsAStoppedNetworkWithItsRecords(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	directory := t.TempDir()
	address := saveTestRecord(t, startLocalNetwork(t, directory, "--peers", "1")[1])
	runAndExpect(t, 0, testnetPath, "down", "--dir", directory)
	assert.Contains(t, runAndExpect(t, exitFailure, testnetPath, "up", "--dir", directory, "--peers", "2"), "network of 1 peers")
	startLocalNetwork(t, directory, "--peers", "1")
	assert.Equal(t, "hello", runAndExpect(t, 0, pollenPath, "get", "--network", filepath.Join(directory, localnet.NetworkFileName), address))
}

func TestDownIgnoresAReusedProcessID(t *testing.T) {
	directory := t.TempDir()
	unrelated := startInBackground(t, "sleep", "300")
	data, err := json.Marshal([]localnet.Process{
		{Role: localnet.RolePeer, PID: unrelated.Process.Pid, Command: []string{pollenPath, "peer"}, DataDirectory: directory},
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, localnet.ProcessesFileName), data, 0o600))
	assert.Contains(t, runAndExpect(t, 0, testnetPath, "down", "--dir", directory), "Stopped 0 processes")
	assert.True(t, isRunning(unrelated.Process.Pid))
}

func TestLocalNetworkIsResetWithTheRootKeyInItsSupervisorDirectory(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	directory := t.TempDir()
	processes, networkFile := startLocalNetwork(t, directory, "--peers", "8", "--group-size", "4"), filepath.Join(directory, localnet.NetworkFileName)
	address := saveTestRecord(t, processes[1])
	output := runAndExpect(t, 0, pollenPath, "ring", "reset", "*", "--network", networkFile, "--data-dir", processes[0].DataDirectory)
	assert.Contains(t, output, "no saved write is lost")
	body, _ := callAPI(t, processes[2], http.MethodGet, "/v1/records/"+address, "")
	assert.Equal(t, "hello", body)
}

func TestSupervisorsAreAddedAndRemovedInARunningNetwork(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	directory := t.TempDir()
	processes := startLocalNetwork(t, directory, "--peers", "8", "--group-size", "4", "--supervisors", "3")
	first, second, peer := processes[0], processes[1], processes[3]
	networkFlags := []string{"--network", filepath.Join(directory, localnet.NetworkFileName)}
	runPollen := func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), first.Command[0], append(arguments, networkFlags...)...).CombinedOutput()
		require.NoError(t, err, string(output))
		return strings.TrimSpace(string(output))
	}
	waitForStatus := func(pattern string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Regexp(t, pattern, runPollen("ring", "status", "--data-dir", second.DataDirectory))
		}, time.Minute, 200*time.Millisecond)
	}
	waitForStatus(`(Supervisor +\S+: running.*\n){3}`)
	require.NoError(t, (&process.Process{Pid: int32(first.PID)}).Kill())
	waitForStatus(`The supervisor at \S+ does not answer`)

	// The new supervisor takes the address of the first, which is free now.
	address, newDirectory := first.Command[slices.Index(first.Command, "--listen")+1], filepath.Join(directory, "added")
	runPollen("network", "remove-supervisor", address, "--data-dir", first.DataDirectory)
	key := runPollen("network", "create-supervisor-key", "--data-dir", newDirectory)
	runPollen("network", "add-supervisor", address, key, "--data-dir", first.DataDirectory)
	added := exec.CommandContext(t.Context(), first.Command[0], append([]string{"supervisor", "--data-dir", newDirectory}, networkFlags...)...)
	require.NoError(t, added.Start())
	t.Cleanup(func() { _ = added.Wait() })
	waitForStatus(`(Supervisor +\S+: running.*\n){2}Supervisor +` + address + `: running`)
	saveTestRecord(t, peer)
}

func TestProbeAndMetricsShowAnOutageToAnotherMachine(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	directory := t.TempDir()
	processes := startLocalNetwork(t, directory, "--peers", "8", "--group-size", "4")
	networkFlag := "--network=" + filepath.Join(directory, localnet.NetworkFileName)
	pollenPath, probeFlags := processes[0].Command[0], []string{"probe", networkFlag, "--timeout=1s", "--probe-key", filepath.Join(directory, "probe.key")}
	startMonitored := func(arguments ...string) localnet.Process {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, errors.Join(err, listener.Close()))
		command := exec.CommandContext(t.Context(), pollenPath, append(arguments, "--metrics-listen", listener.Addr().String())...)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		return localnet.Process{APIURL: "http://" + listener.Addr().String()}
	}
	waitForBody := func(p localnet.Process, path, pattern string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			body, _ := callAPI(t, p, http.MethodGet, path, "")
			assert.Regexp(collect, pattern, body)
		}, time.Minute, 200*time.Millisecond)
	}
	output, err := exec.CommandContext(t.Context(), pollenPath, probeFlags...).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `0\* +ok +\S+ +ok.*\n1\* +ok +\S+ +ok`, string(output))

	require.NoError(t, (&process.Process{Pid: int32(processes[0].PID)}).Kill())
	require.Eventually(t, func() bool { return !isRunning(processes[0].PID) }, 10*time.Second, 10*time.Millisecond)
	supervisor := startMonitored(processes[0].Command[1:]...)
	peer := startMonitored("peer", networkFlag, "--api-listen=", "--role=client", "--data-dir", filepath.Join(directory, "monitored"))
	probe := startMonitored(append(probeFlags, "--interval=1s")...)
	waitForBody(supervisor, "/metrics", `pollen_supervisors\{state="down"\} 0`)
	waitForBody(peer, "/health/live", `"ok"`)
	waitForBody(probe, "/metrics", `(?s)_count\{operation="lookup",outcome="ok"\} [1-9].*pollen_probe_ranges 2`)
	for _, path := range []string{"/", "/v1/status", "/v1/ranges/0*/recover", "/v1/records/self/name"} {
		waitForBody(supervisor, path, "404 page not found")
		waitForBody(peer, path, "404 page not found")
	}

	for _, p := range processes[1:] {
		require.NoError(t, (&process.Process{Pid: int32(p.PID)}).Kill())
	}
	waitForBody(probe, "/metrics", `pollen_probe_range_failing\{operation="lookup",prefix="1\*"\} 1`)
	runAndExpect(t, 4, pollenPath, probeFlags...)
}
