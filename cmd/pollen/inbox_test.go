package main

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestInboxCommands(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{}).File)
	address := strings.TrimSpace(s.run(0, "keygen").stdout) + "/requests"
	sender := strings.TrimSpace(s.run(0, "keygen", "--key=sender.key").stdout)
	s.run(exitNotFound, "inbox", "list", address)
	require.Equal(t, address+"\n", s.run(0, "inbox", "create", "--stranger-capacity=-1", "requests").stdout)
	s.runWithInput(exitError, "no ticket", "inbox", "append", "--key=sender.key", address)
	s.run(0, "inbox", "create", "--stranger-capacity", "-1", "requests")
	// One in 64 tickets starts with a hyphen.
	require.Contains(t, s.run(exitUsage, "inbox", "append", "--ticket", strings.Repeat("-x", 64), address).stderr, "not one of this inbox")
	ticket := strings.TrimSpace(s.run(0, "inbox", "ticket", "requests", sender).stdout)
	id := strings.TrimSpace(s.runWithInput(0, "two\nlines", "inbox", "append", "--key=sender.key", "--ticket="+ticket, address).stdout)
	line := id + "\t" + sender + "\t\"two\\nlines\"\n"
	require.Equal(t, line, s.run(0, "inbox", "list", address).stdout)
	require.Equal(t, "ok\n"+line, s.run(0, "inbox", "watch", "--count=1", address).stdout)
	s.run(exitUsage, "inbox", "acknowledge", "requests", "12")
	s.run(exitNotFound, "inbox", "acknowledge", "--key=sender.key", "requests", id)
	s.run(0, "inbox", "acknowledge", "requests", id)
	require.JSONEq(t, `{"entries": []}`, s.run(0, "inbox", "list", "--json", address).stdout)
}

func TestArgumentsKeepBytesThatAreNotUTF8(t *testing.T) {
	slowtest.Skip(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs arguments and file names of any bytes")
	}
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{PeerCount: 1}).File)
	s.run(0, "keygen")
	require.NotEqual(t, s.run(0, "inbox", "ticket", "a", "\xe9").stdout, s.run(0, "inbox", "ticket", "a", "\xe8").stdout)
	s.writeFile("caf\xe9", "value")
	require.Equal(t, "value", s.run(0, "get", strings.TrimSpace(s.run(0, "put", "a", "caf\xe9").stdout)).stdout)
	require.Contains(t, s.run(exitError, "export", "archive", "absent\xe9").stderr, "absent\xe9")
}
