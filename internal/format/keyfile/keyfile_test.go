package keyfile_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
)

var sampleKey = identity.NewKey(identity.Seed{0xab, 0xcd, 0xef})

func TestParseAcceptsAWindowsFile(t *testing.T) {
	key, err := keyfile.Parse([]byte("\ufeff" + strings.ReplaceAll(string(keyfile.Format(sampleKey)), "\n", " \r\n\r\n")))
	require.NoError(t, err)
	require.Equal(t, sampleKey, key)
}

func TestParseRejectsDamageWithoutQuotingTheSeed(t *testing.T) {
	text := string(keyfile.Format(sampleKey))
	for _, damaged := range []string{"", text[:len(text)-3], text + text, strings.Replace(text, "abcdef0", "abcdef1", 1)} {
		_, err := keyfile.Parse([]byte(damaged))
		require.Error(t, err)
		require.NotContains(t, err.Error(), "abcdef")
	}
}

func TestLoadOrCreateKeepsOnePrivateKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "owner.key")
	created, err := keyfile.LoadOrCreate(path)
	require.NoError(t, err)
	loaded, err := keyfile.LoadOrCreate(path)
	require.NoError(t, err)
	require.Equal(t, created, loaded)
	info, err := os.Stat(path)
	require.NoError(t, err)
	if runtime.GOOS != "windows" {
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	_, err = keyfile.LoadOrCreate(path)
	require.ErrorContains(t, err, path)
}

func FuzzParse(f *testing.F) {
	f.Add(keyfile.Format(sampleKey))
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, err := keyfile.Parse(data); err == nil {
			reparsed, err := keyfile.Parse(keyfile.Format(key))
			require.NoError(t, err)
			require.Equal(t, key, reparsed)
		}
	})
}
