package simulate_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// shrinkScenario gives s two groups of a quarter of the full size, few records and little growth. Its faults keep their times.
func shrinkScenario(t *testing.T, s *scenario.Scenario) {
	const groupSize, maxRecordsPerPeer, growthDivisor = ring.MaxGroupSize / 4, 5, 10
	scaleCount := func(count int) int { return max(min(count, 1), count*groupSize/s.Pollen.GroupSize) }
	for index := range s.Events {
		event := &s.Events[index]
		event.MemberCount, event.TargetShare = scaleCount(event.MemberCount), min(event.TargetShare, 1+(event.TargetShare-1)/growthDivisor)
	}
	s.Attack.TargetGroupColluders = scaleCount(s.Attack.TargetGroupColluders)
	s.Pollen.GroupSize, s.Pollen.GenesisDepth, s.Records.CountPerPeer = groupSize, nil, min(s.Records.CountPerPeer, maxRecordsPerPeer)
	require.NoError(t, s.Override(2*groupSize, nil))
}

// The limits on speed of the scenarios need their full size.
func TestScenariosGiveNoWrongAnswer(t *testing.T) {
	slowtest.Skip(t)
	const maxDuration = 30 * time.Minute
	t.Parallel()
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	require.NoError(t, err)
	adversaryPaths, err := filepath.Glob("../../../scenarios/adversary/*.toml")
	require.NoError(t, err)
	for _, path := range append(append(paths, adversaryPaths...), "../../../cmd/pollen-testnet/demo.toml") {
		loaded, err := scenario.Load(path)
		require.NoError(t, err)
		if loaded.Duration > maxDuration {
			continue
		}
		t.Run(loaded.Name, func(t *testing.T) {
			t.Parallel()
			shrinkScenario(t, loaded)
			backend := simulate.New(simulate.Options{})
			report, err := driver.Run(t.Context(), loaded, backend, driver.Options{Directory: t.TempDir()})
			require.NoError(t, err)
			require.Positive(t, report.Lookups.SuccessShare)
			require.Empty(t, backend.Findings().Violation)
			require.Zero(t, report.Check.Forged)
			// A small group has too many colluders far more often than a full one.
			if backend.Findings().BrokenAssumption == "" {
				require.Zero(t, report.Check.RolledBack+report.Check.FalseNotFound+report.Check.NonMonotonic, report.Check.Examples)
			}
		})
	}
}
