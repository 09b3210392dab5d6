//go:build linux && mutation

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/report"
)

func simulateAndExpect(t *testing.T, expectedCode int, program string, arguments ...string) report.Report {
	t.Helper()
	directory := t.TempDir()
	runAndExpect(t, expectedCode, program, append([]string{"simulate", "--dir", directory}, arguments...)...)
	return loadReport(t, directory)
}

func loadReport(t *testing.T, directory string) (decoded report.Report) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, report.FileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &decoded))
	return decoded
}

func TestMutationThatExpiresEveryRecordFailsARun(t *testing.T) {
	t.Parallel()
	mutant := buildMutant(t, "internal/client/lookup/outcome.go", "r.Expired || r.Record.Pruned", "r.Record != nil")
	r := simulateAndExpect(t, exitFailure, mutant, "testdata/two_devices.toml")
	assert.Positive(t, r.Check.FalseNotFound)
	assert.Zero(t, r.Lookups.SuccessShare)
}

func TestMutationThatLosesUpdatesFailsARun(t *testing.T) {
	t.Parallel()
	simulateAndExpect(t, 0, testnetPath, "testdata/two_devices.toml")
	mutant := buildMutant(t, "internal/client/lookup/keywrite.go", "w.queue.key, w.highestSequence, ", "w.queue.key, 0, ")
	assert.Positive(t, simulateAndExpect(t, exitFailure, mutant, "testdata/two_devices.toml").Check.LostWrites)
}

func TestMutationThatIgnoresTheLoadSignalCollapses(t *testing.T) {
	t.Parallel()
	checkOverload(t, buildMutant(t, "internal/network/overload/timeout.go", "signal.GetLoadDelay()", "time.Duration(0)"))
}

// checkOverload expects the product to pass an overload under which mutant collapses. Rounds get cheaper as a core
// gets busier, so the idle cost gives only a lower bound: the core is slowed from there until mutant collapses.
func checkOverload(t *testing.T, mutant string) {
	t.Helper()
	const demandPercent, seedCount, slowdownStep, maxStepCount = 100, 3, 1.05, 15
	buildArguments := func(seed int, slowdown float64) []string {
		return []string{"testdata/overload.toml", "--seed", strconv.Itoa(seed), "--peers-per-core", "100", "--cpu-slowdown", fmt.Sprint(slowdown)}
	}
	slowdown := demandPercent / float64(simulateAndExpect(t, 0, testnetPath, buildArguments(1, 1)...).Machines.CPUPercent.P50)
	for stepCount := 0; measureSuccessShare(t, mutant, buildArguments(1, slowdown)) >= 0.75; stepCount++ {
		require.Less(t, stepCount, maxStepCount, "the mutant does not collapse with a slowdown of %v", slowdown)
		slowdown *= slowdownStep
	}
	for seed := range seedCount {
		simulateAndExpect(t, 0, testnetPath, buildArguments(1+seed, slowdown)...)
	}
}

func measureSuccessShare(t *testing.T, program string, arguments []string) report.Number {
	t.Helper()
	directory := t.TempDir()
	// A failed expectation is an error too, but leaves a report.
	_ = exec.CommandContext(t.Context(), program, append([]string{"simulate", "--dir", directory}, arguments...)...).Run()
	return loadReport(t, directory).Lookups.SuccessShare
}
