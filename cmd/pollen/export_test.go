package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

const pollInterval = 50 * time.Millisecond

// readArchivedValues returns the value of each name that has one.
func readArchivedValues(t *testing.T, networkFile, path string) map[string]string {
	network, err := pollen.LoadNetwork(networkFile)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := archive.Open(strings.NewReader(string(data)), int64(len(data)), getParameters(network).ID)
	require.NoError(t, err)
	values := map[string]string{}
	for cursor := reader.NewCursor(keyspace.Prefix{}); ; {
		block, err := cursor.ReadBlock()
		if errors.Is(err, io.EOF) {
			return values
		}
		require.NoError(t, err)
		for _, r := range block {
			if r.Role == record.RoleRecord && !r.IsDeletion() {
				values[r.Name] = string(r.Value)
			}
		}
	}
}

// describeFiles returns the name, time and content of each file below directory.
func describeFiles(t *testing.T, directory string) (descriptions []string) {
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		content, _ := os.ReadFile(path)
		descriptions = append(descriptions, fmt.Sprint(path, info.ModTime(), string(content)))
		return err
	}))
	return descriptions
}

func TestExportOfARunningNetwork(t *testing.T) {
	slowtest.Skip(t)
	s := newShell(t)
	networkFile := pollentest.New(t, pollentest.Options{}).File
	s.environment = append(s.environment, "POLLEN_NETWORK="+networkFile)
	s.run(0, "keygen")
	s.runWithInput(0, "old", "put", "a")
	s.runWithInput(0, "new", "put", "a")

	var report struct{ Ranges []archive.Range }
	require.NoError(t, json.Unmarshal([]byte(s.run(0, "export", "backup", "--json").stdout), &report))
	require.True(t, report.Ranges[0].IsComplete)
	require.Equal(t, "new", readArchivedValues(t, networkFile, filepath.Join(s.home, "backup"))["a"])
	require.Contains(t, s.run(exitError, "export", "backup").stderr, "never overwritten")
	require.Regexp(t, `(?m)^01\* +\d+ of \d+ +\d+ +complete$`, s.run(0, "export", "part", "--range", "01*").stdout)
	require.Contains(t, s.run(exitUsage, "export", "deep", "--range", strings.Repeat("0", 25)).stderr, "limit is 24")
}

func TestExportOfDirectoriesOfEarlierFormatsChangesNoFile(t *testing.T) {
	for _, format := range []string{"disk-format-1", "disk-format-2"} {
		t.Run(format, func(t *testing.T) {
			s := newShell(t)
			copied := filepath.Join(s.home, "copy")
			require.NoError(t, os.CopyFS(copied, os.DirFS(filepath.Join("../../testdata", format))))
			s.environment = append(s.environment, "POLLEN_NETWORK=copy/network.toml")
			before := describeFiles(t, copied)
			printed := s.run(0, "export", "all", "copy/peer-0", "copy/peer-1", "copy/peer-2", "copy/peer-3", "copy/supervisor")
			require.Contains(t, printed.stdout, "4 of 4")
			values := readArchivedValues(t, filepath.Join(copied, "network.toml"), filepath.Join(s.home, "all"))
			require.Equal(t, "second", values["profile"])
			require.NotContains(t, values, "deleted")

			printed = s.run(exitUnavailable, "export", "one", "copy/peer-0", "copy/peer-0")
			require.Regexp(t, `1 of 4 +\d+ +incomplete`, printed.stdout)
			require.FileExists(t, filepath.Join(s.home, "one"))
			require.Equal(t, before, describeFiles(t, copied))
		})
	}
}

func TestExportOfUnusableDirectoriesWritesNoFile(t *testing.T) {
	s := newShell(t)
	require.NoError(t, os.CopyFS(filepath.Join(s.home, "copy"), os.DirFS("../../testdata/disk-format-2")))
	s.initNetwork()
	require.Contains(t, s.run(exitError, "export", "out/a", "copy/peer-0").stderr, "belongs to network")
	require.Contains(t, s.run(exitError, "export", "out/a", "copy").stderr, "is not a data directory")
	printed := s.run(exitUnavailable, "export", "out/a", "copy/supervisor", "--network", "copy/network.toml")
	require.Contains(t, printed.stderr, "no archive was written")

	s.start(s.newCommand("peer", "--data-dir", "running", "--api-listen", "127.0.0.1:0"))
	require.Eventually(t, func() bool {
		return s.newCommand("status", "--data-dir", "running").Run() == nil
	}, commandTimeout, pollInterval)
	require.Contains(t, s.run(exitError, "export", "out/a", "running").stderr, "in use by another daemon")
	entries, err := os.ReadDir(filepath.Join(s.home, "out"))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestExportOfDamagedDirectoriesHasTheirValidRecords(t *testing.T) {
	s := newShell(t)
	copied := filepath.Join(s.home, "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS("../../testdata/disk-format-2")))
	s.environment = append(s.environment, "POLLEN_NETWORK=copy/network.toml")
	require.NoError(t, os.Remove(filepath.Join(copied, "peer-0/store/store.header")))
	require.NoError(t, os.Remove(filepath.Join(copied, "peer-0/store/store.lock")))
	log, err := os.ReadFile(filepath.Join(copied, "peer-1/store/store-00000000.log"))
	require.NoError(t, err)
	log[0] ^= 1
	s.writeFile("copy/peer-1/store/store-00000000.log", string(log))
	before := describeFiles(t, copied)
	for _, name := range []string{"peer-0", "peer-1"} {
		require.Contains(t, s.run(exitUnavailable, "export", name, "copy/"+name).stdout, "no group")
		values := readArchivedValues(t, filepath.Join(copied, "network.toml"), filepath.Join(s.home, name))
		require.Equal(t, "second", values["profile"])
	}
	require.Equal(t, before, describeFiles(t, copied))
}
