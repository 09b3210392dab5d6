package simulate_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func keepScenario(*scenario.Scenario) {}

// useColdClients makes most readers new clients. Others learn to avoid the colluders, whose lies then never act.
func useColdClients(s *scenario.Scenario) { s.Load.ColdClientShare = 0.6 }

// runSmallScenario requires that the scenario passes with seed, and returns its history. The
// report fails if a strategy never acted.
func runSmallScenario(t *testing.T, seed uint64, configure func(*scenario.Scenario), options simulate.Options) string {
	t.Helper()
	loaded, err := scenario.Load("testdata/small.toml")
	require.NoError(t, err)
	require.NoError(t, loaded.Override(0, &seed))
	configure(loaded)
	backend, directory := simulate.New(options), t.TempDir()
	report, err := driver.Run(t.Context(), loaded, backend, driver.Options{Directory: directory})
	require.NoError(t, err)

	var summary strings.Builder
	report.WriteSummary(&summary)
	require.True(t, report.Passed, summary.String())
	require.Positive(t, report.State["membership_bytes"].P50)
	require.Positive(t, report.WriteFreezes.Milliseconds.P50)
	for _, row := range report.Timeline {
		var datagramRate float64
		for _, rate := range row.Causes {
			datagramRate += float64(rate.Datagrams)
		}
		require.InEpsilon(t, float64(row.UploadDatagrams), datagramRate, 0.02, "the causes add up to the upload")
	}
	findings := backend.Findings()
	require.Empty(t, findings.Violation)
	// The sampled colluders and the old disks exceed the fault limit in about one seed of 30. That excuses nothing here,
	// and no other assumption may break.
	require.Regexp(t, `^$|faulty members of 16$`, findings.BrokenAssumption)
	require.Empty(t, findings.ExcusedViolation)
	require.Positive(t, findings.ConfigCounts[ring.OriginChange])

	history, err := os.ReadFile(filepath.Join(directory, "history.jsonl"))
	require.NoError(t, err)
	return string(history)
}

func TestSeedReproducesScenarioWithAllStrategies(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	history := runSmallScenario(t, 1, keepScenario, simulate.Options{})
	require.Equal(t, history, runSmallScenario(t, 1, keepScenario, simulate.Options{}))
	require.NotEqual(t, history, runSmallScenario(t, 2, keepScenario, simulate.Options{}))
}

func TestSeedReproducesColdClientsWithAllStrategies(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	history := runSmallScenario(t, 1, useColdClients, simulate.Options{})
	require.Equal(t, history, runSmallScenario(t, 1, useColdClients, simulate.Options{}))
}

// A run has too few agreements to give each of several tactics the first rank. A tactic that is named must act.
func TestEachTacticOfAgreementActsWithoutConflictingDecisions(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for _, tactic := range []string{"mirrored_vote", "hidden_decision"} {
		t.Run(tactic, func(t *testing.T) {
			t.Parallel()
			runSmallScenario(t, 1, func(s *scenario.Scenario) {
				s.Attack.Strategies = []string{tactic}
			}, simulate.Options{})
		})
	}
}

func TestSeedReproducesAParallelRun(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	options := simulate.Options{IsParallel: true, SeedFingers: true}
	history := runSmallScenario(t, 1, keepScenario, options)
	require.Equal(t, history, runSmallScenario(t, 1, keepScenario, options))
}

func TestDeletionsExpiryBlobsAndWatchesPassTheChecker(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	loaded, err := scenario.Load("../../../scenarios/record_kinds.toml")
	require.NoError(t, err)
	loaded.Pollen.GroupSize, loaded.Attack.Share = 16, 0.125
	require.NoError(t, loaded.Override(16, nil))
	directory := t.TempDir()
	report, err := driver.Run(t.Context(), loaded, simulate.New(simulate.Options{}), driver.Options{Directory: directory})
	require.NoError(t, err)
	require.True(t, report.Check.Passed(), report.Check.Examples)
	require.Greater(t, float64(report.Lookups.SuccessShare), 0.99)
	require.Positive(t, report.WatchUpdates.Count)
	history, err := os.ReadFile(filepath.Join(directory, driver.HistoryFile))
	require.NoError(t, err)
	for _, pattern := range []string{`"op":"get".*"expired":true`, `"op":"get".*"deleted":true`, `/chunk/.*"outcome":"ok"`, `"watch":true,"expired"`} {
		require.True(t, regexp.MustCompile(pattern).Match(history), pattern)
	}
}

func TestColludersRecognizePingsAndRelayedDatagrams(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	loaded, err := scenario.Load("testdata/datagram_tactics.toml")
	require.NoError(t, err)
	report, err := driver.Run(t.Context(), loaded, simulate.New(simulate.Options{}), driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	require.True(t, report.Passed, report.AttackActions)
}
