//go:build unix

package promises

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// These sizes give two groups, each with a quorum of 7 and a majority of 6.
	peerCount, groupSize, groupCount = 20, 10, 2
	faultLimit                       = 3
	// healTimeout only ends a run that is stuck. Healing normally takes seconds.
	healTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// process is one entry of processes.json.
type process struct {
	Role          string   `json:"role"`
	PID           int      `json:"pid"`
	Command       []string `json:"command"`
	DataDirectory string   `json:"data_dir"`
	APIURL        string   `json:"api_url"`
	APIToken      string   `json:"api_token"`

	// isCutOff is set while waitUntilHealed must not count the process, because of a partition.
	isDown, isCutOff bool
	restartCount     atomic.Int64
	// isTerminating is set from SIGTERM until the restart.
	isTerminating atomic.Bool
}

// network is a running test network. Only the test's goroutine injects faults.
type network struct {
	signer
	t                   *testing.T
	directory, filePath string
	pollenPath, keyPath string
	groupSize           int
	// maxVacancyCount failed members may wait for a batch of replacements. It is zero in small groups.
	maxVacancyCount int
	supervisor      *process
	peers           []*process
}

func runProgram(t *testing.T, path string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(path, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", path, arguments, output)
	return string(output)
}

// readHexField returns the bytes that the first group of pattern matches in the file at path.
func readHexField(t *testing.T, path, pattern string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	match := regexp.MustCompile(pattern).FindSubmatch(content)
	require.NotNil(t, match, "%s does not match %s", path, pattern)
	field, err := hex.DecodeString(string(match[1]))
	require.NoError(t, err)
	return field
}

// prepareNetwork builds the programs, and creates the owner key with which all peers sign.
func prepareNetwork(t *testing.T, size int) *network {
	directory, binDirectory := cmp.Or(os.Getenv("POLLEN_PROMISE_DIR"), t.TempDir()), t.TempDir()
	runProgram(t, "go", "build", "-o", binDirectory, "../../cmd/...")
	n := &network{t: t, directory: directory, filePath: filepath.Join(directory, "network.toml"), pollenPath: filepath.Join(binDirectory, "pollen")}
	n.keyPath, n.groupSize = filepath.Join(directory, "owner.key"), size
	t.Setenv("POLLEN_KEY", n.keyPath)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	runProgram(t, n.pollenPath, "keygen")
	return n
}

func (n *network) loadSigner() {
	n.key = ed25519.NewKeyFromSeed(readHexField(n.t, n.keyPath, `pollen-key-v1:\w+:([0-9a-f]{64})`))
	n.networkID = readHexField(n.t, n.filePath, `(?m)^id = .([0-9a-f]{64})`)
}

// startLocalNetwork starts small groups with the timing of a local network.
func startLocalNetwork(t *testing.T) *network {
	n := prepareNetwork(t, groupSize)
	directory, testnetPath := n.directory, n.pollenPath+"-testnet"
	t.Cleanup(func() { runProgram(t, testnetPath, "down", "--dir", directory) })
	runProgram(t, testnetPath, "up", "--peers", strconv.Itoa(peerCount), "--group-size", strconv.Itoa(groupSize), "--dir", directory)
	n.loadSigner()
	content, err := os.ReadFile(filepath.Join(directory, "processes.json"))
	require.NoError(t, err)
	var processes []*process
	require.NoError(t, json.Unmarshal(content, &processes))
	for _, p := range processes {
		if p.Role == "supervisor" {
			n.supervisor = p
		} else {
			n.peers = append(n.peers, p)
		}
	}
	return n
}

func (n *network) sendSignal(signal syscall.Signal, processes ...*process) {
	for _, p := range processes {
		require.NoError(n.t, syscall.Kill(p.PID, signal), "send %v to %s", signal, p.DataDirectory)
	}
}

func (n *network) killProcesses(processes ...*process) {
	n.stopProcesses(syscall.SIGKILL, processes...)
}

// stopProcesses sends signal, and waits until each process has released its data directory.
func (n *network) stopProcesses(signal syscall.Signal, processes ...*process) {
	for _, p := range processes {
		p.isTerminating.Store(signal == syscall.SIGTERM)
	}
	n.sendSignal(signal, processes...)
	for _, p := range processes {
		lock, err := os.Open(filepath.Join(p.DataDirectory, "daemon.lock"))
		require.NoError(n.t, err)
		n.waitUntil(func() error { return syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) })
		require.NoError(n.t, lock.Close())
		p.isDown = true
	}
}

func (n *network) restartProcesses(processes ...*process) {
	for _, p := range processes {
		logFile, err := os.OpenFile(p.DataDirectory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(n.t, err)
		command := exec.Command(p.Command[0], p.Command[1:]...)
		command.Stdout, command.Stderr = logFile, logFile
		p.restartCount.Add(1)
		p.isTerminating.Store(false)
		require.NoError(n.t, errors.Join(command.Start(), logFile.Close()))
		p.PID, p.isDown = command.Process.Pid, false
		go func() { _ = command.Wait() }() // waitUntilHealed notices an unexpected exit.
	}
}

// eraseDisk empties the data directory of p, which is down, except for the API token and keptNames.
func (n *network) eraseDisk(p *process, keptNames ...string) {
	kept := map[string][]byte{}
	for _, name := range append(keptNames, "api-token") {
		content, err := os.ReadFile(filepath.Join(p.DataDirectory, name))
		require.NoError(n.t, err)
		kept[name] = content
	}
	require.NoError(n.t, errors.Join(os.RemoveAll(p.DataDirectory), os.Mkdir(p.DataDirectory, 0o700)))
	for name, content := range kept {
		require.NoError(n.t, os.WriteFile(filepath.Join(p.DataDirectory, name), content, 0o600))
	}
}

// backUpDisk copies the data directory of p, which is down.
func (n *network) backUpDisk(p *process) {
	require.NoError(n.t, os.RemoveAll(p.DataDirectory+".backup"))
	runProgram(n.t, "cp", "-Rp", p.DataDirectory, p.DataDirectory+".backup")
}

func (n *network) restoreDisk(p *process) {
	require.NoError(n.t, os.RemoveAll(p.DataDirectory))
	runProgram(n.t, "cp", "-Rp", p.DataDirectory+".backup", p.DataDirectory)
}

func (n *network) waitUntil(check func() error) {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(c *assert.CollectT) { assert.NoError(c, check()) }, healTimeout, pollInterval)
}

// slot is a membership in the response to GET /v1/status.
type slot struct {
	Prefix, State     string
	Generation, Epoch uint64
}

func (p *process) fetchSlots() ([]slot, error) {
	ctx, cancel := context.WithTimeout(context.Background(), healTimeout)
	defer cancel()
	response, err := p.sendRequest(ctx, http.MethodGet, "/v1/status", nil)
	if err != nil {
		return nil, err
	}
	var status struct{ Slots []slot }
	err = json.Unmarshal(response.body, &status)
	return status.Slots, err
}

// waitUntilHealed waits until each group has all its members running and active in one epoch, except
// for maxVacancyCount. It returns those members for each prefix.
func (n *network) waitUntilHealed() (groups map[string][]*process) {
	n.t.Helper()
	n.waitUntil(func() error {
		members, memberCounts := map[slot][]*process{}, map[slot]int{}
		groups = map[string][]*process{}
		for _, p := range n.peers {
			if p.isDown || p.isCutOff {
				continue
			}
			slots, err := p.fetchSlots()
			if err != nil {
				return err
			}
			for _, s := range slots {
				members[s] = append(members[s], p)
				memberCounts[s]++
				if s.State == "active" && memberCounts[s] >= n.groupSize-n.maxVacancyCount {
					groups[s.Prefix] = members[s]
				}
			}
		}
		if len(groups) != groupCount {
			return fmt.Errorf("%d of %d groups are full and active; members by state: %v", len(groups), groupCount, memberCounts)
		}
		return nil
	})
	return groups
}
