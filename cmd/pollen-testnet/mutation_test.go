//go:build linux && mutation

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/report"
)

func simulateAndExpect(t *testing.T, expectedCode int, program string, arguments ...string) (decoded report.Report) {
	t.Helper()
	directory := t.TempDir()
	runAndExpect(t, expectedCode, program, append([]string{"simulate", "--dir", directory}, arguments...)...)
	data, err := os.ReadFile(filepath.Join(directory, report.FileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &decoded))
	return decoded
}

func TestMutationThatExpiresEveryRecordFailsARun(t *testing.T) {
	t.Parallel()
	mutant := buildMutant(t, "internal/lookup/outcome.go", "r.Expired || r.Record.Pruned", "r.Record != nil")
	r := simulateAndExpect(t, exitFailure, mutant, "testdata/two_devices.toml")
	assert.Positive(t, r.Check.FalseNotFound)
	assert.Zero(t, r.Lookups.SuccessShare)
}

func TestMutationThatLosesUpdatesFailsARun(t *testing.T) {
	t.Parallel()
	simulateAndExpect(t, 0, testnetPath, "testdata/two_devices.toml")
	mutant := buildMutant(t, "internal/lookup/keywrite.go", "w.queue.key, w.highestSequence, ", "w.queue.key, 0, ")
	assert.Positive(t, simulateAndExpect(t, exitFailure, mutant, "testdata/two_devices.toml").Check.LostWrites)
}

func TestMutationThatIgnoresTheLoadSignalCollapses(t *testing.T) {
	t.Parallel()
	checkOverload(t, buildMutant(t, "internal/overload/timeout.go", "signal.GetLoadDelay()", "time.Duration(0)"))
}

// checkOverload expects the product to pass an overload, and mutant to collapse. The speed of the
// core follows the product's cost, so that the scenario stays an overload as the product gets cheaper.
func checkOverload(t *testing.T, mutant string) {
	t.Helper()
	const demandPercent, seedCount = 100, 3
	simulateOverload := func(expectedCode int, program string, seed int, slowdown float64) report.Report {
		return simulateAndExpect(t, expectedCode, program, "testdata/overload.toml",
			"--seed", strconv.Itoa(seed), "--peers-per-core", "100", "--cpu-slowdown", fmt.Sprint(slowdown))
	}
	slowdown := demandPercent / float64(simulateOverload(0, testnetPath, 1, 1).Machines.CPUPercent.P50)
	for seed := range seedCount {
		simulateOverload(0, testnetPath, 1+seed, slowdown)
	}
	assert.Less(t, float64(simulateOverload(exitFailure, mutant, 1, slowdown).Lookups.SuccessShare), 0.75)
}
