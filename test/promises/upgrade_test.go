//go:build linux

package promises

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/overlay"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// fastTiming replaces the [timing] table, so that a new list or a refill takes seconds.
const fastTiming = `[timing]
list_interval = '5s'
lease = '6s'
probation = '0s'
resize_delay = '1h'
heartbeat = '2s'

`

// upgradeRun has two groups with the same groupSize peers. Only the first peer is a bootstrap peer.
type upgradeRun struct{ productionRun }

func prepareUpgradeRun(t *testing.T) *upgradeRun {
	r := &upgradeRun{productionRun{run: newRun(prepareNetwork(t, groupSize)), host: chooseHost()}}
	r.supervisor = r.buildProcess("supervisor", "supervisor")
	for index := range groupSize {
		r.peers = append(r.peers, r.buildProcess("peer", fmt.Sprint("peer-", index)))
	}
	runProgram(t, r.pollenPath, "network", "init", "--network", r.filePath, "--data-dir", r.supervisor.DataDirectory,
		"--address", *r.supervisor.getListenAddress(), "--bootstrap", *r.peers[0].getListenAddress(),
		"--group-size", strconv.Itoa(groupSize), "--genesis-peers", strconv.Itoa(groupSize), "--genesis-depth", "1")
	r.editNetworkFile(`(?m)^\[timing\]\n(.+\n)+`, fastTiming)
	r.history.ListInterval = 5 * time.Second
	r.loadSigner()
	return r
}

func (r *productionRun) editNetworkFile(pattern, replacement string) {
	content, err := os.ReadFile(r.filePath)
	require.NoError(r.t, err)
	require.Regexp(r.t, pattern, string(content))
	require.NoError(r.t, os.WriteFile(r.filePath, regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement)), 0o600))
}

func (r *productionRun) startProcesses() {
	processes := append([]*process{r.supervisor}, r.peers...)
	r.t.Cleanup(func() { r.killProcesses(slices.DeleteFunc(processes, func(p *process) bool { return p.isDown })...) })
	r.restartProcesses(processes...)
	r.waitUntilHealed()
}

// waitForResponse waits until a GET of path from p succeeds with a body that matches pattern.
func (r *run) waitForResponse(p *process, path, pattern string) {
	r.t.Helper()
	r.waitUntil(func() error {
		received, err := p.sendRequest(r.t.Context(), http.MethodGet, path, nil)
		if err == nil && (received.status != http.StatusOK || !regexp.MustCompile(pattern).Match(received.body)) {
			return fmt.Errorf("%s has status %d and does not match %s: %s", path, received.status, pattern, received.body)
		}
		return err
	})
}

func (r *upgradeRun) restartGracefully(p *process) {
	r.stopProcesses(syscall.SIGTERM, p)
	r.restartProcesses(p)
	r.waitForResponse(p, "/health/ready", "")
}

// restartPeersInTurn restarts one peer after another with the program at path.
func (r *upgradeRun) restartPeersInTurn(peers []*process, path string) {
	for _, p := range peers {
		p.Command[0] = path
		r.restartGracefully(p)
		r.waitUntilHealed()
	}
}

// buildNextRelease returns a program that advertises a further capability.
func buildNextRelease(t *testing.T) string {
	changes := overlay.Write(t, "../../internal/format/capabilities/capabilities.go", "Supported Set = 0", "Supported Set = 1 << 63")
	path := filepath.Join(t.TempDir(), "pollen")
	runProgram(t, "go", "build", "-overlay", changes, "-ldflags", "-s -X pollen.example/pollen/internal/format/capabilities.version=next", "-o", path, "../../cmd/pollen")
	return path
}

func TestRollingUpgradeAndRollbackFailNoLookup(t *testing.T) {
	slowtest.Skip(t)
	newPath := buildNextRelease(t)
	r := prepareUpgradeRun(t)
	// Commands keep the old build throughout.
	oldPath := r.pollenPath
	r.startProcesses()
	r.injectFaults([]fault{
		{"half upgraded", func() {
			r.restartPeersInTurn(r.peers[:groupSize/2], newPath)
			r.waitForResponse(r.supervisor, "/metrics", `_version\{capabilities="",version=.*\} 5\n`)
			r.waitForResponse(r.supervisor, "/metrics", `_version\{capabilities="bit63",version="next"\} 5\n`)
		}},
		{"all but one upgraded", func() {
			r.restartPeersInTurn(r.peers[groupSize/2:groupSize-1], newPath)
		}},
		{"all upgraded", func() { r.restartPeersInTurn(r.peers[groupSize-1:], newPath) }},
		{"three rolled back", func() {
			r.restartPeersInTurn(r.peers[:faultLimit], oldPath)
		}},
		{"all rolled back", func() { r.restartPeersInTurn(r.peers[faultLimit:], oldPath) }},
	}, 1)
}
