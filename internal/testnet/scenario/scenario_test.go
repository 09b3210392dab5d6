package scenario

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	scenarioDirectory = "../../../scenarios"
	minimalScenario   = "duration_s = 100\n[network]\npeers = 50\n"
)

func TestCommittedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(scenarioDirectory, "*.toml"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	nestedPaths, err := filepath.Glob(filepath.Join(scenarioDirectory, "*", "*.toml"))
	require.NoError(t, err)
	for _, path := range append(paths, nestedPaths...) {
		s, err := Load(path)
		require.NoError(t, err)
		assert.Equal(t, strings.TrimSuffix(filepath.Base(path), ".toml"), s.Name)
	}
}

func TestLoadReadsUnitsListsAndTables(t *testing.T) {
	s, err := Load(filepath.Join(scenarioDirectory, "reference.toml"))
	require.NoError(t, err)
	assert.Equal(t, 2000, s.PeerCount())
	assert.InDelta(t, 200, s.Network.UplinkQueueMilliseconds, 0)
	assert.Equal(t, 1050*time.Second, s.Events[1].End())
	assert.InDelta(t, 0.7, s.Churn.CrashShare, 0)
	assert.InDelta(t, 140, s.Network.RTTMilliseconds.Quantile(0.7), 1e-9)
	assert.InDelta(t, -90000, s.Network.ClockOffsetSeconds.Quantile(0), 0)
	assert.Equal(t, new(2000.0), s.Expect.Windows[0].MaxLookupP99Milliseconds)
	assert.Nil(t, s.Expect.Windows[0].MaxWriteP99Milliseconds)

	require.NoError(t, s.Override(200, new(uint64(7))))
	assert.Equal(t, 200, s.PeerCount())
	assert.Equal(t, uint64(7), s.Seed)
	assert.ErrorContains(t, s.Override(-1, nil), "network.peers: value is -1")
}

func TestParseNamesTheInvalidKey(t *testing.T) {
	const event, window = "[[event]]\nat_s = 1\n", "[[expect.window]]\nbasis = 'brief'\n"
	for suffix, expectedError := range map[string]string{
		"colour = 1":                                                      "network.colour: unsupported key",
		"Peers = 1":                                                       "network.Peers: unsupported key",
		"rtt_ms = 'fast'":                                                 "network.rtt_ms: value is \"fast\", expected a number",
		"rtt_ms = { p50 = 3, max = 4 }":                                   "needs min and max",
		"rtt_ms = { min = 5, max = 4 }":                                   "must not decrease",
		"rtt_ms = { min = 1, mean = 2, max = 4 }":                         `unsupported key "mean"`,
		"rtt_ms = nan":                                                    "value is NaN",
		"loss_percent = { min = 0, max = 101 }":                           "network.loss_percent.max: value is 101",
		"nat = { carrier = 1.0 }":                                         `network.nat: unsupported value "carrier"`,
		"nat = { public = 0.5 }":                                          "shares sum to 0.5",
		"nat_max_mappings = 1.5":                                          "expected an integer",
		"nat_max_mappings = 'many'":                                       "network.nat_max_mappings",
		"regions = 1":                                                     "network.regions",
		"[load]\nlookup_timeout_s = '5s'":                                 "load.lookup_timeout_s",
		"[attack]\nshare_basis = 1":                                       "attack.share_basis",
		"= 1":                                                             "line 4",
		"[load]\nlookups_per_peer_s = 1":                                  "lookup_share sum to 0",
		"[[records.kind]]\nsize_bytes = 5000":                             "records.kind[0].size_bytes: value is 5000",
		event + "kind = 'meteor'":                                         `unsupported kind "meteor"`,
		event + "kind = 'storm'":                                          "requires a positive share",
		event + "kind = 'storm'\nshare = 1\nstall_s = 1":                  `unsupported key "stall_s" for kind "storm"`,
		event + "kind = 'partition'\nregion = 'atlantis'":                 "event[0].region",
		event + "kind = 'clock_step'\nshare = 1":                          `requires the key "offset_s"`,
		event + "kind = 'flash_crowd'\nkeys = 'videos'":                   "event[0].keys",
		"[attack]\nshare = 0.1\nrejoins_per_identity_h = 1":               "attack.rejoins_per_identity_h",
		"[attack]\nshare = 0.001":                                         "attack.share: value is 0.001, which selects no peer",
		"[[records.kind]]\nname = 'a'\nblob = true\ndelete_share = 0.1":   "records.kind[0].blob",
		event + "kind = 'storm'\nshare = 0.001":                           "event[0].share: value is 0.001, which selects no peer",
		window + "to_s = 10\nkeys = 'absent'\nmax_upload_p99_bytes_s = 1": "expect.window[0].keys",
		window + "to_s = 10\nmax_uplink_utilization_p99 = 0.5":            "requires network.uplink_kbit",
		window + "to_s = 101":                                             "to_s <= duration_s",
		window + "to_s = 10\nclients = 'warm'":                            `unsupported value "warm"`,
	} {
		_, err := Parse([]byte(minimalScenario + suffix))
		assert.ErrorContains(t, err, expectedError, suffix)
	}
}

func TestDrawFollowsTheQuantiles(t *testing.T) {
	distribution, err := buildDistribution(map[string]float64{"min": 0, "p90": 10, "max": 1000})
	require.NoError(t, err)
	random, weights := rand.New(rand.NewPCG(1, 1)), Weights{"a": 0.25, "b": 0, "c": 0.75}
	counts := map[string]int{}
	for range 10_000 {
		if distribution.Draw(random) <= 10 {
			counts["low"]++
		}
		counts[weights.Choose(random.Float64())]++
	}
	assert.InDelta(t, 9000, counts["low"], 150)
	assert.InDelta(t, 2500, counts["a"], 150)
	assert.Equal(t, 10_000, counts["a"]+counts["c"])
}

func FuzzParse(f *testing.F) {
	for _, name := range []string{"reference.toml", "home_faults.toml"} {
		data, err := os.ReadFile(filepath.Join(scenarioDirectory, name))
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse(data); err == nil {
			assert.GreaterOrEqual(t, s.PeerCount(), MinPeers)
		}
	})
}
