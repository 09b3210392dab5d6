//go:build linux

package main

import (
	"context"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/scenario"
)

const (
	commandTimeout = 3 * time.Minute
	pollInterval   = 50 * time.Millisecond
)

// The paths of the programs that TestMain builds.
var pollenPath, testnetPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "pollen-testnet-test-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	if output, err := exec.CommandContext(context.Background(), "go", "build", "-o", directory, ".", "../pollen").CombinedOutput(); err != nil {
		log.Panicf("%v: %s", err, output)
	}
	pollenPath, testnetPath = filepath.Join(directory, "pollen"), filepath.Join(directory, "pollen-testnet")
	m.Run()
}

// runAndExpect returns the combined output of a program that must exit with expectedCode.
func runAndExpect(t *testing.T, expectedCode int, program string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, arguments...)
	output, err := cmd.CombinedOutput()
	require.Equal(t, expectedCode, cmd.ProcessState.ExitCode(), "%s: %v\n%s", strings.Join(cmd.Args, " "), err, output)
	return string(output)
}

func TestUsageAndInputErrors(t *testing.T) {
	directory := t.TempDir()
	assert.Contains(t, runAndExpect(t, exitUsage, testnetPath, "up", "--dir", directory), "--peers")
	assert.Contains(t, runAndExpect(t, exitFailure, testnetPath, "up", "--dir", directory, "--peers", "0"), "got 0 peers")
	assert.Contains(t, runAndExpect(t, exitFailure, testnetPath, "down", "--dir", directory), "no network in")
	assert.Contains(t, runAndExpect(t, exitFailure, testnetPath, "run", "absent.toml", "--dir", directory), "absent.toml")
}

func TestDemoScenarioIsValid(t *testing.T) {
	_, err := scenario.Parse(demoScenario)
	assert.NoError(t, err)
}
