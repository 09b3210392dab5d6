package main

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestSavedChangeIsReportedIfItsOutputFails(t *testing.T) {
	slowtest.Skip(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs /dev/full")
	}
	s := newShell(t)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	reader, brokenPipe, err := os.Pipe()
	require.NoError(t, err)
	defer brokenPipe.Close()
	require.NoError(t, reader.Close())
	runWithOutput := func(expectedCode int, stdout *os.File, arguments ...string) {
		var stderr strings.Builder
		command := s.newCommand(arguments...)
		command.Stdout, command.Stderr = stdout, &stderr
		require.Error(t, command.Run())
		require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "pollen %q: %s", arguments, &stderr)
		require.Equal(t, expectedCode == exitOutputFailed, strings.Contains(stderr.String(), "is saved"), &stderr)
	}
	runWithOutput(exitOutputFailed, full, "keygen")
	runWithOutput(exitOutputFailed, full, "network", "init", "--address", freeport.FindAddress(t))
	runWithOutput(exitOutputFailed, full, "network", "replace-key", "prepare")

	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{PeerCount: 1}).File, "PATH="+os.Getenv("PATH"))
	address := strings.TrimSpace(s.run(0, "keygen", "--show").stdout) + "/a"
	require.Contains(t, s.runWithInput(exitOutputFailed, "0", "put", "--hash-file=/dev/full", "a").stderr, "is saved")
	for _, stdout := range []*os.File{full, brokenPipe} {
		for _, arguments := range [][]string{
			{"update", "a", "--", "sh", "-c", "cat; printf 1"}, {"blob", "put"}, {"large", "put"}, {"inbox", "create", "a"}, {"inbox", "append", address},
		} {
			runWithOutput(exitOutputFailed, stdout, arguments...)
		}
	}
	require.Equal(t, "011", s.run(0, "get", address).stdout)
	for _, arguments := range [][]string{{"get", address}, {"keygen", "--show"}, {"inbox", "ticket", "a", "label"}} {
		runWithOutput(exitError, full, arguments...)
	}
}

func TestRevokeRefusesTheSettingOfAnAccount(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{PeerCount: 1}).File)
	s.run(0, "keygen")
	s.writeFile("config.toml", "account = '"+strings.TrimSpace(s.run(0, "account", "create").stdout)+"'")
	require.Contains(t, s.run(exitUsage, "revoke", "--config=config.toml", "--yes", "a").stderr, "pollen delete")
	s.run(0, "put", "a")
}
