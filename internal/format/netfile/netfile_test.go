package netfile_test

import (
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
)

const (
	sampleKey = "25njqamcweflpvkl73j4szahhihoc4xt3ktcgjnpaingr5yhkena"
	sample    = `version = 1
id = "0101010101010101010101010101010101010101010101010101010101010101"
group_size = 64
genesis_peers = 4
bootstrap = ["127.0.0.2:7401", "` + sampleKey + `@localhost:7402"]
[supervisor]
address = "127.0.0.1:7400"
key = "` + sampleKey + `"
[timing]
lease = "1m"
`
)

func TestResolveKeepsIDsAndAppliesDefaults(t *testing.T) {
	file, err := netfile.Parse([]byte(sample))
	require.NoError(t, err)
	resolved, err := file.Resolve()
	require.NoError(t, err)
	network := resolved.Network()
	require.Equal(t, []ring.Contact{
		{Address: netip.MustParseAddrPort("127.0.0.2:7401")},
		{ID: network.Supervisor.ID, Address: netip.MustParseAddrPort("127.0.0.1:7402")},
	}, network.Bootstrap)
	require.Equal(t, ring.DefaultTiming().Heartbeat, network.Timing.Heartbeat)
	require.Equal(t, "1m0s", network.Timing.Lease.String())

	path := filepath.Join(t.TempDir(), "network.toml")
	require.Zero(t, network.MinGroupSize)
	network.PreviousSupervisorKeys, network.MinGroupSize = []identity.ID{{1}}, 40
	require.NoError(t, netfile.Save(path, network))
	saved, err := netfile.Read(path)
	require.NoError(t, err)
	reloaded, err := saved.Resolve()
	require.NoError(t, err)
	require.Equal(t, network, reloaded.Network())
}

func TestParseAcceptsWindowsFiles(t *testing.T) {
	expected, err := netfile.Parse([]byte(sample))
	require.NoError(t, err)
	withCRLF := strings.ReplaceAll(sample, "\n", "\r\n")
	asUTF16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withCRLF)
	require.NoError(t, err)
	for _, text := range []string{withCRLF, "\ufeff" + withCRLF, asUTF16} {
		actual, err := netfile.Parse([]byte(text))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestParseNamesTheMistake(t *testing.T) {
	for _, c := range []struct{ original, replacement, expectedError string }{
		{"lease", "leese", `line 10: unknown key "timing.leese"`},
		{"version = 1", "version = 3\nnew_key = 1", "version is 3, but this program reads version 2"},
		{"version = 1", "", "expected version = 1"},
		{"= 64", "= 65", "group_size is 65, expected 1 to 64"},
		{"= 64", "= 7\nmin_group_size = 8", "min_group_size is 8, expected 1 to 7"},
		{"= 64", "= 64\nmin_group_size = 0", "min_group_size is 0, expected 1 to 64"},
		{"= 64", `= "64"`, `line 3 (group_size = "64")`},
		{`"1m"`, `"60"`, `timing.lease: "60" is not a duration`},
		{`"0101`, `"`, "id: "},
		{":7400", "", `supervisor.address: "127.0.0.1" is not host:port`},
		{"127.0.0.1:7400", "0.0.0.0:7400", "wildcard"},
		{"@", "x@", "bootstrap: id"},
		{":7401", ":70000", "port from 1 to 65535"},
	} {
		_, err := netfile.Parse([]byte(strings.Replace(sample, c.original, c.replacement, 1)))
		require.ErrorContains(t, err, c.expectedError)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := netfile.Parse(data)
		if err != nil {
			return
		}
		encoded, err := file.Encode()
		require.NoError(t, err)
		_, err = netfile.Parse(encoded)
		require.NoError(t, err)
	})
}
