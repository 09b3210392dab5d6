//go:build javascript

package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/localnet"
)

const (
	loadDuration = 30 * time.Second
	// peerCount gives a quorum of 7, which killedCount leaves exactly.
	peerCount, killedCount = 10, 3
)

// One device for each interface updates two counters, while another one resets the second with plain puts.
func TestUpdatesOfAllInterfacesBesidePutsAndKilledPeers(t *testing.T) {
	t.Chdir("../..")
	directory, key := t.TempDir(), pollen.GenerateKey()
	executable, err := filepath.Abs("bin/pollen")
	require.NoError(t, err)
	options := localnet.Options{Directory: directory, PeerCount: peerCount, GroupSize: peerCount, Executable: executable}
	processes, err := localnet.Up(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := localnet.Down(context.Background(), directory)
		require.NoError(t, err)
	})

	var devices []*device
	for range len(apis) + 1 {
		d, err := startDevice(filepath.Join(directory, localnet.NetworkFileName), key, 0)
		require.NoError(t, err)
		t.Cleanup(d.close)
		devices = append(devices, d)
	}
	deadline := time.Now().Add(loadDuration)
	counted, mixed, puts := make([][]sample, len(apis)), make([][]sample, len(apis)), make([][]sample, len(apis))
	var load sync.WaitGroup
	startLoad := func(d *device, a api, w workload, pause time.Duration, samples *[]sample) {
		load.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(pause) {
				turn, err := a.run(t.Context(), d, w)
				assert.NoError(t, err, a.name)
				*samples = append(*samples, turn...)
			}
		})
	}
	for index, a := range apis {
		startLoad(devices[index], a, workload{Operation: "update", Name: "counted", RepeatCount: 10}, 100*time.Millisecond, &counted[index])
		startLoad(devices[index], a, workload{Operation: "update", Name: "mixed", RepeatCount: 10}, 100*time.Millisecond, &mixed[index])
		startLoad(devices[len(apis)], a, workload{Operation: "put", Name: "mixed", RepeatCount: 1}, 300*time.Millisecond, &puts[index])
	}
	killPeersUntil(t, processes[1:], deadline)
	load.Wait()

	require.NoError(t, devices[0].checkCounter(t.Context(), "counted", slices.Concat(counted...)))
	requireNoSkippedWrite(t, slices.Concat(counted...), nil)
	requireNoSkippedWrite(t, slices.Concat(mixed...), slices.Concat(puts...))
	for index, a := range apis {
		for name, samples := range map[string][]sample{"counted": counted[index], "mixed": mixed[index], "puts": puts[index]} {
			t.Logf("%s, %s: %d calls,%s", a.name, name, len(samples), formatCell(samples))
			assert.GreaterOrEqual(t, countOutcome(samples, outcomeOK), 10, "saved calls of %s, %s", a.name, name)
		}
	}
}

// killPeersUntil kills and restarts killedCount peers at a time, and each second time one more, which ends the quorum.
func killPeersUntil(t *testing.T, peers []localnet.Process, deadline time.Time) {
	for round := 0; time.Now().Before(deadline); round++ {
		time.Sleep(3 * time.Second)
		killed := peers[:killedCount+round%2]
		for _, p := range killed {
			process, err := os.FindProcess(p.PID)
			require.NoError(t, err)
			require.NoError(t, process.Kill())
		}
		time.Sleep(time.Second)
		for index, p := range killed {
			command := exec.CommandContext(t.Context(), p.Command[0], p.Command[1:]...)
			require.NoError(t, command.Start())
			t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
			killed[index].PID = command.Process.Pid
		}
		peers = slices.Concat(peers[len(killed):], killed)
	}
}

// requireNoSkippedWrite requires that no saved write lies between a saved update and the version that it has read.
func requireNoSkippedWrite(t *testing.T, updates, puts []sample) {
	hasFailed := func(s sample) bool { return s.Outcome != outcomeOK }
	updates = slices.DeleteFunc(updates, hasFailed)
	saved := slices.Concat(updates, slices.DeleteFunc(puts, hasFailed))
	for _, update := range updates {
		for _, other := range saved {
			isBetween := update.BaseSequence < other.Sequence && other.Sequence < update.Sequence
			require.False(t, isBetween, "the update %+v has skipped %+v", update, other)
		}
	}
}
