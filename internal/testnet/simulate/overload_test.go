package simulate_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// freeAuditBackend charges no processor time in the audit, whose retries would sustain an overload.
type freeAuditBackend struct {
	*simulate.Backend
	// auditDelay is the time from the end of the preload to the audit.
	auditDelay time.Duration
}

func (b freeAuditBackend) SetPreloading(isPreloading bool) (isBypassed bool) {
	if !isPreloading {
		b.After(b.auditDelay, b.StopCharging)
	}
	return b.Backend.SetPreloading(isPreloading)
}

// runOverload runs a scenario of testdata/overload. With a positive cpuSlowdown, all its peers share one core.
func runOverload(t *testing.T, name string, cpuSlowdown float64, adjust ...func(*scenario.Scenario)) *report.Report {
	t.Parallel()
	return simulateOverload(t, name, cpuSlowdown, adjust...)
}

func simulateOverload(t *testing.T, name string, cpuSlowdown float64, adjust ...func(*scenario.Scenario)) *report.Report {
	loaded, err := scenario.Load("testdata/overload/" + name + ".toml")
	require.NoError(t, err)
	for _, change := range adjust {
		change(loaded)
	}
	options := simulate.Options{CPUSlowdown: cpuSlowdown}
	if cpuSlowdown > 0 {
		options.PeersPerCore = loaded.PeerCount()
	}
	backend := freeAuditBackend{simulate.New(options), loaded.Warmup + loaded.Duration}
	result, err := driver.Run(t.Context(), loaded, backend, driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	require.Empty(t, backend.Findings().Violation)
	return result
}

// expectMissedLimit requires that result misses an expectation, and that the name and window of each missed one match pattern.
// No missed value may be worse than bound.
func expectMissedLimit(t *testing.T, result *report.Report, pattern string, bound float64) {
	verdicts := slices.Concat(result.Brief.Expectations, result.Product.Expectations)
	missed := slices.DeleteFunc(slices.Clone(verdicts), func(v report.Verdict) bool { return v.Passed })
	knownbug.ExpectFailure(t, pattern, func(t require.TestingT) {
		for _, v := range verdicts {
			assert.True(t, v.Passed, "%s %s: the value is %v, and the limit %v", v.Name, v.Window, v.Value, v.Limit)
		}
	}, func() {
		for _, v := range missed {
			knownbug.ExpectMiss(t, v.Name+" "+v.Window, float64(v.Value), float64(v.Limit), bound)
		}
	})
}

// 7 of the 16 members crash, which leaves a bare majority.
func TestSavedWritesReturnAfterAnOverloadWithChurn(t *testing.T) {
	slowtest.Skip(t)
	result := runOverload(t, "saturated_storm", 30, func(s *scenario.Scenario) { s.Events[1].MemberCount = 7 })
	require.Less(t, float64(result.Lookups.SuccessShare), 0.5, "the surge is no overload")
	require.Positive(t, result.AuditedKeys)
	require.True(t, result.Check.Passed(), result.Check.Examples)
}

// 9 of the 16 members crash, so the group keeps its majority only by replacing some during the overload.
func TestSaturatedGroupReplacesItsDeadMembers(t *testing.T) {
	slowtest.Skip(t)
	result := runOverload(t, "saturated_storm", 30)
	require.Less(t, float64(result.Lookups.SuccessShare), 0.5, "the surge is no overload")
	require.Positive(t, result.AuditedKeys)
	require.Zero(t, result.Check.LostWrites, "unreadable saved writes")
	require.True(t, result.Check.Passed(), result.Check.Examples)
}

// A put has a prepare before it writes. A blob is only written.
func TestSaturatedGroupKeepsSavingWrites(t *testing.T) {
	slowtest.Skip(t)
	for name, isBlob := range map[string]bool{"puts": false, "blobs": true} {
		t.Run(name, func(t *testing.T) {
			result := runOverload(t, "saturated_storm", 30, func(s *scenario.Scenario) {
				s.Events, s.Records.Kinds[0].IsBlob = s.Events[:1], isBlob
				s.Load.LookupRate, s.Load.WriteRate = 0.001, 0.03
				if isBlob {
					s.Load.CreateShare = 1
				}
			})
			share := float64(result.Writes.SuccessShare)
			t.Log("share of saved writes:", share)
			require.Less(t, share, 0.5, "the surge is no overload")
			require.Greater(t, share, 0.03)
			require.True(t, result.Check.Passed(), result.Check.Examples)
		})
	}
}

// This is twice the puts of TestSaturatedGroupKeepsSavingWrites, and ten times its lookups.
func TestHeavierOverloadOfPutsLeavesCapacityForPutsAndLookups(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const seedCount = 3
	var lookupShare float64
	for seed := uint64(1); seed <= seedCount; seed++ {
		result := simulateOverload(t, "saturated_storm", 30, func(s *scenario.Scenario) {
			s.Seed, s.Events, s.Load.LookupRate, s.Load.WriteRate = seed, s.Events[:1], 0.01, 0.06
		})
		t.Logf("seed %d: shares of saved puts and of lookups: %v, %v", seed, result.Writes.SuccessShare, result.Lookups.SuccessShare)
		require.True(t, result.Check.Passed(), result.Check.Examples)
		require.GreaterOrEqual(t, float64(result.Writes.SuccessShare), 0.015, "share of saved puts with seed %d", seed)
		lookupShare += float64(result.Lookups.SuccessShare) / seedCount
	}
	require.Greater(t, lookupShare, 0.09, "mean share of successful lookups")
}

// 9 of the 16 members crash within 90 s. With free computation, the group replaces them in time.
func TestKnownBugSaturatedGroupDetectsAFastStormTooLate(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	hasLostWrites, wrongCount := false, 0
	// The group survives on about one seed in six.
	for seed := uint64(1); seed <= 6 && !hasLostWrites; seed++ {
		check := simulateOverload(t, "saturated_storm", 30, func(s *scenario.Scenario) { s.Seed, s.Events[1].Duration = seed, 90*time.Second }).Check
		wrongCount += check.Forged + check.RolledBack + check.FalseNotFound
		hasLostWrites = check.LostWrites > 0
	}
	knownbug.ExpectFailure(t, "unreadable saved writes", func(t require.TestingT) {
		require.False(t, hasLostWrites, "unreadable saved writes")
	}, func() {
		require.Zero(t, wrongCount, "wrong answers")
	})
}

func TestKnownBugOverloadWithChurnServesFewLookups(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	result := simulateOverload(t, "saturated_uplinks", 0)
	expectMissedLimit(t, result, "min_lookup_success_share", 0.05)
}

func TestKnownBugBusyProcessorFailsLookupsAfterAMassResume(t *testing.T) {
	slowtest.Skip(t)
	expectMissedLimit(t, runOverload(t, "mass_resume", 18), "min_lookup_success_share 70-100 s", 0.1)
}

func TestKnownBugLoginOnASlowUplinkExceedsTheLatencyLimit(t *testing.T) {
	slowtest.Skip(t)
	expectMissedLimit(t, runOverload(t, "login", 0), "max_lookup_p99_ms", 6000)
}

func TestKnownBugCongestedUplinksExceedTheLatencyLimit(t *testing.T) {
	slowtest.Skip(t)
	expectMissedLimit(t, runOverload(t, "congested_uplinks", 0), "max_lookup_p99_ms", 9000)
}

func TestFrequentPutsOfOneNameAreSaved(t *testing.T) {
	slowtest.Skip(t)
	result := runOverload(t, "frequent_puts", 0)
	require.True(t, result.Passed, "%+v", result.Brief.Expectations)
}
