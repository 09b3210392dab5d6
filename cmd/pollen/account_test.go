package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestAccountCommands(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{}).File, "PATH="+os.Getenv("PATH"))
	runForLine := func(arguments ...string) string { return strings.TrimSpace(s.run(0, arguments...).stdout) }
	runForLine("keygen")
	laptop, phone := runForLine("keygen", "--key=laptop.key"), runForLine("keygen", "--key=phone.key")
	account := runForLine("account", "create", laptop)
	require.Equal(t, laptop+"\n"+phone, runForLine("account", "add-device", phone))
	require.Equal(t, account+"/a\n", s.runWithInput(0, "old", "put", "--key=laptop.key", "--account", account, "a").stdout)
	s.run(0, "update", "--key=laptop.key", "--account", account, "a", "--", "tr", "o", "O")
	require.Equal(t, "Old", runForLine("get", account+"/a"))

	require.Equal(t, phone, runForLine("account", "revoke-device", laptop))
	require.Equal(t, phone, runForLine("account", "devices", account))
	s.run(exitUnavailable, "get", account+"/a")
	s.run(exitError, "put", "--key=laptop.key", "--account", account, "a")
	require.Equal(t, account+"/a\tsigner_revoked", runForLine("account", "list", account))
	s.run(0, "delete", "--key=phone.key", "--account", account, "a")
	require.Empty(t, runForLine("account", "list", account))

	s.run(exitUsage, "account", "delete")
	s.run(exitNotFound, "account", "delete", "--yes", "--key=phone.key")
	s.run(0, "account", "delete", "--yes")
	s.run(0, "account", "delete", "--yes")
	s.run(exitNotFound, "account", "list", account)
}
