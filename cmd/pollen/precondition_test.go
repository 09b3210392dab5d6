package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/pollentest"
)

func (s *shell) readHashFile() string {
	content, err := os.ReadFile(filepath.Join(s.home, "hash"))
	require.NoError(s.t, err)
	return strings.TrimSpace(string(content))
}

func TestConditionalCommands(t *testing.T) {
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

func TestMalformedPreconditionIsAUsageError(t *testing.T) {
	s, hash := newShell(t), strings.Repeat("0", 64)
	for _, malformed := range []string{"", "abc", hash + "0", `"` + hash + `"`} {
		require.Contains(t, s.run(exitUsage, "put", "--if-version", malformed, "a").stderr, "64 hexadecimal digits")
		s.run(exitUsage, "delete", "--if-version="+malformed, "a")
	}
	s.run(exitUsage, "put", "--if-version", hash, "--if-absent", "a")
}
