//go:build linux

package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledLogReaderBlocksNoCaller(t *testing.T) {
	reader, writer := io.Pipe()
	logger, flush := daemonFlags{}.newQueuedLogger(writer)
	for range 2 * maxQueuedLogLines {
		logger.Info("event")
	}
	lines := bufio.NewScanner(reader)
	for _, expected := range []string{"event", "log lines dropped"} {
		require.True(t, lines.Scan())
		require.Contains(t, lines.Text(), expected)
	}
	require.NoError(t, reader.Close())
	flush()
}

func startSupervisorWithLog(t *testing.T) (*shell, *exec.Cmd, io.Closer) {
	s := newShell(t)
	s.initNetwork()
	command := s.newCommand("supervisor")
	log, err := command.StderrPipe()
	require.NoError(t, err)
	s.start(command)
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "started"); {
		require.True(t, lines.Scan())
	}
	return s, command, log
}

func TestDaemonOutlivesTheReaderOfItsLog(t *testing.T) {
	_, command, log := startSupervisorWithLog(t)
	require.NoError(t, log.Close())
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestDaemonOutlivesSIGHUP(t *testing.T) {
	s, command, _ := startSupervisorWithLog(t)
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	s.run(0, "ring", "status")
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestKeyReplacementFollowsLinksInUnusualPaths(t *testing.T) {
	s := newShell(t)
	locate := func(name string) string { return filepath.Join(s.home, name) }
	s.writeFile("volume/data/file", "")
	require.NoError(t, os.Symlink("volume/data", locate("link")))
	const directoryFlag, keyName = "--data-dir=link/../caf\xe9", "volume/caf\xe9/supervisor.key"
	s.run(0, "network", "init", directoryFlag, "--network", "published.toml")
	require.NoError(t, os.Symlink("published.toml", locate("network.toml")))
	require.NoError(t, os.Rename(locate(keyName), locate("secret.key")))
	require.NoError(t, os.Symlink("../../secret.key", locate(keyName)))
	for _, step := range [][2]string{{"prepare", "published.toml"}, {"activate", "secret.key"}} {
		previous, err := os.ReadFile(locate(step[1]))
		require.NoError(t, err)
		s.run(0, "network", "replace-key", step[0], directoryFlag)
		current, err := os.ReadFile(locate(step[1]))
		require.NoError(t, err)
		require.NotEqual(t, previous, current, step[1])
	}
}
