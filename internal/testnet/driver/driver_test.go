package driver

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/check"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const steadyScenario = `
duration_s = 200
network = { peers = 100 }
pollen = { group_size = 8, genesis_depth = 0 }
load = { lookups_per_peer_s = 0.5, writes_per_peer_s = 0.05, zipf_exponent = 0.9 }
expect = { audit_sample_share = 1.0, audit_timeout_s = 5 }
[records]
count_per_peer = 2
initial_versions = 2
kind = [{ name = "presence", share = 1.0, size_bytes = 100, lookup_share = 1.0, write_share = 1.0 }]
`

func runScenario(t *testing.T, text string, backend *fakeBackend) (r *report.Report, historyData []byte) {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	directory := t.TempDir()
	r, err = Run(t.Context(), s, backend, Options{Directory: directory})
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(directory, ReportFile))
	historyData, err = os.ReadFile(filepath.Join(directory, HistoryFile))
	require.NoError(t, err)
	return r, historyData
}

func TestRunProducesTheConfiguredLoad(t *testing.T) {
	r, _ := runScenario(t, steadyScenario, newFakeBackend(t))
	assert.True(t, r.Check.Passed(), r.Check.Examples)
	assert.InEpsilon(t, 10_000, r.Lookups.Count, 0.04)
	assert.InEpsilon(t, 1000, r.Writes.Count, 0.12)
	assert.InDelta(t, 50, float64(r.Lookups.Milliseconds.P99), 0.001)
	assert.InDelta(t, 1000, float64(r.Upload.MeanBytes), 10)
	assert.Equal(t, 400, r.Setup.PreloadedVersions)
	assert.Equal(t, 200, r.AuditedKeys)
}

func TestColludersStartBeforeGenesisIsDue(t *testing.T) {
	backend, colluderCount := newFakeBackend(t), 0
	backend.clock.After(90*startInterval, func() {
		for _, spec := range backend.running {
			if spec.Profile.Role == link.Colluder {
				colluderCount++
			}
		}
	})
	runScenario(t, "attack = { share = 0.05 }"+steadyScenario, backend)
	assert.Equal(t, 5, colluderCount)
}

func TestRunPerformsEveryEventReproducibly(t *testing.T) {
	slowtest.Skip(t)
	text, err := os.ReadFile("testdata/all_events.toml")
	require.NoError(t, err)
	backend := newFakeBackend(t)
	r, firstHistory := runScenario(t, string(text), backend)
	assert.True(t, r.Passed, r.Brief)
	assert.True(t, r.Check.Passed(), r.Check.Examples)
	assert.Contains(t, string(firstHistory), `"outcome":"aborted"`)
	assert.Contains(t, string(firstHistory), `"outcome":"unknown","sequence"`)
	for _, call := range []string{"Kill", "Stop", "Pause", "Resume", "SetConditions", "SetClockOffset", "RestoreDisk", "DamageDisk", "StartAttack"} {
		assert.Positive(t, backend.callCounts[call], call)
	}
	assert.Equal(t, 135, backend.countPeers(link.Honest))
	assert.Len(t, backend.seeded, 2)
	for id := range backend.seeded { // The storm on colluders may or may not have removed them.
		delete(backend.running, id)
	}
	assert.Equal(t, 15, backend.countPeers(link.Colluder), "a tenth of the peers")
	assert.Contains(t, backend.running, SupervisorID)
	assert.Empty(t, backend.isPaused)
	for _, spec := range backend.running {
		assert.Empty(t, spec.Conditions.Partitions)
		assert.Empty(t, spec.Conditions.Stalls)
		assert.Zero(t, spec.Conditions.Saturation)
	}

	_, secondHistory := runScenario(t, string(text), newFakeBackend(t))
	assert.Equal(t, firstHistory, secondHistory)
}

func TestStormKeepsTheShareOrCountOfColluders(t *testing.T) {
	for basis, expectedCount := range map[string]int{"online": 10, "initial": 20} {
		backend := newFakeBackend(t)
		runScenario(t, steadyScenario+"[attack]\nshare = 0.2\nshare_basis = '"+basis+"'\n[[event]]\nat_s = 1\nkind = 'storm'\nshare = 0.5", backend)
		assert.Equal(t, 40, backend.countPeers(link.Honest))
		assert.Equal(t, expectedCount, backend.countPeers(link.Colluder), basis)
	}
}

func TestRunReportsAFaultyStore(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		alter    func(versions []Version, reply *Reply)
		getCount func(*check.Result) int
	}{
		"rollback":        {func(versions []Version, reply *Reply) { reply.Versions = versions[:1] }, func(r *check.Result) int { return r.RolledBack }},
		"forgery":         {func(_ []Version, reply *Reply) { reply.Versions = []Version{{Sequence: 99}} }, func(r *check.Result) int { return r.Forged }},
		"false not-found": {func(_ []Version, reply *Reply) { reply.Outcome = OutcomeNotFound }, func(r *check.Result) int { return r.FalseNotFound }},
		"false expiry":    {func(_ []Version, reply *Reply) { reply.Outcome = OutcomeExpired }, func(r *check.Result) int { return r.FalseNotFound }},
		"lost write":      {func(_ []Version, reply *Reply) { reply.Outcome = OutcomeUnavailable }, func(r *check.Result) int { return r.LostWrites }},
		"no reply":        {nil, func(r *check.Result) int { return r.Unanswered }},
	} {
		backend := newFakeBackend(t)
		backend.alterLookup = func(versions []Version, reply *Reply) bool {
			if test.alter != nil {
				test.alter(versions, reply)
			}
			return test.alter != nil
		}
		r, _ := runScenario(t, steadyScenario, backend)
		assert.Positive(t, test.getCount(r.Check), name)
		assert.False(t, r.Passed, name)
	}
}

func TestBacklogOfTheDriverNeitherCausesNorHidesAnUnansweredLookup(t *testing.T) {
	for lookupTimeoutShare, isUnanswered := range map[float64]bool{1: false, 1.2: true} {
		backend := newFakeBackend(t)
		backend.backlogDelay, backend.lookupTimeoutShare = 2*time.Second, lookupTimeoutShare
		r, _ := runScenario(t, steadyScenario, backend)
		assert.Equal(t, isUnanswered, r.Check.Unanswered > 0, "lookups take %v of their timeout", lookupTimeoutShare)
	}
}

func TestRunChecksAnswersAfterASuspend(t *testing.T) {
	backend := newFakeBackend(t)
	backend.forgesWhenPaused = true
	r, _ := runScenario(t, steadyScenario+"[[event]]\nat_s = 1\nkind = 'load_surge'\nfactor = 10\nduration_s = 5\n"+
		"[[event]]\nat_s = 5\nkind = 'suspend'\nshare = 1.0\nduration_s = 20", backend)
	assert.Positive(t, r.Check.Forged)
	assert.Empty(t, r.Errors, "late answers are not scored")
}

func TestRunReportsWatchesThatMissWrites(t *testing.T) {
	slowtest.Skip(t)
	text := strings.Replace(steadyScenario, "size_bytes", "watches_per_peer = 2, size_bytes", 1)
	r, _ := runScenario(t, text, newFakeBackend(t))
	assert.True(t, r.Passed)
	r, _ = runScenario(t, strings.Replace(text, "audit_timeout_s", "max_watch_delay_s = 60, audit_timeout_s", 1), newFakeBackend(t))
	assert.Positive(t, r.Check.RolledBack)
}

func TestSessionsHaveTheConfiguredRateAndStartStationary(t *testing.T) {
	const sampleCount = 200_000
	for _, churn := range []scenario.Churn{
		{SessionDistribution: scenario.SessionWeibull, SessionShape: 0.6},
		{SessionDistribution: scenario.SessionWeibull, SessionShape: 1},
		{SessionDistribution: scenario.SessionLognormal, SessionShape: 1},
	} {
		churn.HourlyLeavePercent = 15
		random := rand.New(rand.NewPCG(1, 1))
		var totalHours, earlyCount float64
		for range sampleCount {
			totalHours += drawSession(random, churn, false).Hours()
			if scaleDuration(drawSession(random, churn, true), random.Float64()) < 6*time.Minute {
				earlyCount++
			}
		}
		assert.InEpsilon(t, 1/0.15, totalHours/sampleCount, 0.02, churn)
		assert.InEpsilon(t, 0.015, earlyCount/sampleCount, 0.12, churn)
	}
}

func TestCatalogPrefersLowRanks(t *testing.T) {
	var c catalog
	for range 3 {
		c.addRank(1)
	}
	// The weights are 6/11, 3/11 and 2/11.
	for uniform, expected := range map[float64]int{0: 0, 0.54: 0, 0.55: 1, 0.81: 1, 0.82: 2} {
		assert.Equal(t, expected, c.chooseRank(uniform))
	}
}

func TestRunRejectsAnInvalidAttack(t *testing.T) {
	for strategy, expectedError := range map[string]string{"bribe": `attack.strategies[0]: unsupported value "bribe"`, "delay": "attack.delay_ms"} {
		s, err := scenario.Parse([]byte(steadyScenario + "[attack]\nshare = 0.1\nstrategies = ['" + strategy + "']"))
		require.NoError(t, err)
		_, err = Run(t.Context(), s, newFakeBackend(t), Options{Directory: t.TempDir()})
		assert.ErrorContains(t, err, expectedError)
	}
}

func TestUploadIncludesColdClients(t *testing.T) {
	r, _ := runScenario(t, strings.Replace(steadyScenario, "zipf_exponent", "cold_client_share = 0.01, zipf_exponent", 1), newFakeBackend(t))
	assert.Greater(t, float64(r.Upload.MeanBytes), 1100.0)
	assert.InDelta(t, 1000, float64(r.Upload.P99Bytes), 10)
}
