package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestBatchFileIsReadAsUsersSaveIt(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	s.environment = append(s.environment, "POLLEN_NETWORK="+pollentest.New(t, pollentest.Options{PeerCount: 1}).File)
	owner := strings.TrimSpace(s.run(0, "keygen").stdout)
	for _, name := range []string{"é", "padded "} {
		s.runWithInput(0, name, "put", name)
	}
	expected := s.run(0, "get", owner+"/é", owner+"/padded ").stdout
	require.Equal(t, 2, strings.Count(expected, "\tok\t"))
	text := fmt.Sprintf("\r\n  %s/é\r\n\r\n%q", owner, owner+"/padded ")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, content := range []string{text, "\ufeff" + text, wide} {
		s.writeFile("batch.txt", content)
		require.Equal(t, expected, s.run(0, "get", "--batch", "batch.txt").stdout)
		require.Equal(t, expected, s.runWithInput(0, content, "get", "--batch", "-").stdout)
	}
	for _, line := range []string{owner + "/padded ", owner + "/a\tok", "address"} {
		require.Contains(t, s.runWithInput(exitUsage, "\n"+line, "get", "--batch", "-").stderr, "line 2")
	}
	require.Empty(t, s.run(0, "get", "--batch", "-").stdout)
	s.run(exitUsage, "get")
}

func TestBatchHasADeadlineOnlyIfTheUserSetsOne(t *testing.T) {
	networkFile := pollentest.New(t, pollentest.Options{PeerCount: 1}).File
	hasDeadline := func(arguments ...string) (found bool) {
		var flags clientFlags
		parser := kong.Must(&flags, kong.DefaultEnvars("POLLEN"), kong.Vars{"cache_directory": t.TempDir()})
		command, err := parser.Parse(append(arguments, "--network", networkFile))
		require.NoError(t, err)
		require.NoError(t, flags.printBatch(context.Background(), command, func(ctx context.Context, _ *pollen.Client) ([]pollen.Result, error) {
			var deadline time.Time
			deadline, found = ctx.Deadline()
			require.LessOrEqual(t, time.Until(deadline), 10*time.Second)
			return nil, nil
		}))
		return found
	}
	require.False(t, hasDeadline())
	require.True(t, hasDeadline("--timeout", "10s"))
	t.Setenv("POLLEN_TIMEOUT", "10s")
	require.True(t, hasDeadline())
}
