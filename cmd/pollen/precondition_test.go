package main

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func (s *shell) readHashFile() string {
	content, err := os.ReadFile(filepath.Join(s.home, "hash"))
	require.NoError(s.t, err)
	return strings.TrimSpace(string(content))
}

func TestConditionalCommands(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{PeerCount: 1}).File)
	address := strings.TrimSpace(s.run(0, "keygen").stdout) + "/a"
	s.runWithInput(0, "1", "put", "--if-absent", "--hash-file=hash", "a")
	first := s.readHashFile()
	require.Contains(t, s.runWithInput(exitPreconditionFailed, "2", "put", "--if-absent", "a").stderr, first)
	s.runWithInput(0, "2", "put", "--if-version", strings.ToUpper(first), "a")
	refused := s.runWithInput(exitPreconditionFailed, "3", "put", "--if-version", first, "--hash-file=hash", "a")
	require.Empty(t, refused.stdout)
	require.Empty(t, s.readHashFile())
	s.run(exitPreconditionFailed, "delete", "--if-version", first, "a")
	s.run(exitPreconditionFailed, "revoke", "--yes", "--if-version", first, "a")
	s.runWithInput(exitError, "4", "put", "--hash-file=absent/hash", "a")

	require.Equal(t, output{stdout: "2"}, s.run(0, "get", "--hash-file=hash", address))
	s.run(0, "delete", "--if-version", s.readHashFile(), "a")
	s.run(exitNotFound, "get", "--hash-file=hash", address)
	require.Empty(t, s.readHashFile())
	s.run(0, "put", "--if-absent", "a")
}

func TestUpdateCommand(t *testing.T) {
	slowtest.Skip(t)
	if runtime.GOOS == "windows" {
		t.Skip("needs sh")
	}
	s := newShell(t)
	network := pollentest.New(t, pollentest.Options{PeerCount: 1})
	s.environment = append(s.environment, "POLLEN_NETWORK="+network.File, "PATH="+os.Getenv("PATH"))
	address := strings.TrimSpace(s.run(0, "keygen").stdout) + "/a"
	require.Equal(t, address+"\n", s.run(0, "update", "a", "--", "sh", "-c", "cat; echo $POLLEN_CURRENT_SEQUENCE").stdout)
	require.Equal(t, "0\n", s.run(0, "get", address).stdout)
	// In its first run, the program acts as another device.
	const racing = `read count; if [ $count = 0 ]; then echo 10 | "$0" put a; fi; echo $((count + 1))`
	executable, err := os.Executable()
	require.NoError(t, err)
	s.run(0, "update", "a", "--", "sh", "-c", racing, executable)

	require.Contains(t, s.run(exitError, "update", "a", "--", "sh", "-c", "echo 1; echo cause >&2; exit 5").stderr, "cause")
	require.Contains(t, s.run(exitError, "update", "a", "yes").stderr, "exceeds 4096 bytes")
	s.run(exitError, "update", "a", "absent-program")
	s.run(exitUnavailable, "update", "--timeout=300ms", "a", "sleep", "60")
	s.run(exitUsage, "update", "a")
	s.run(0, "update", "a", "--", "sh", "-c", `cat; printf %s "$0"`, "x,y \xff")
	require.Equal(t, "11\nx,y \xff", s.run(0, "get", address).stdout)
}

func TestMalformedPreconditionIsAUsageError(t *testing.T) {
	s, hash := newShell(t), strings.Repeat("0", 64)
	for _, malformed := range []string{"", "abc", hash + "0", `"` + hash + `"`} {
		require.Contains(t, s.run(exitUsage, "put", "--if-version", malformed, "a").stderr, "64 hexadecimal digits")
		s.run(exitUsage, "delete", "--if-version="+malformed, "a")
	}
	s.run(exitUsage, "put", "--if-version", hash, "--if-absent", "a")
}
