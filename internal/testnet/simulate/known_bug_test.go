package simulate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// 36 members survive, and the 4 colluders among them sign nothing. No automatic recovery is safe from the other 32.
// The package node has the same case with the operator's command.
func TestKnownBugMajorityWithSilentColludersNeedsTheOperator(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	loaded, err := scenario.Load("../../../scenarios/adversary/majority_with_colluders.toml")
	require.NoError(t, err)
	require.NoError(t, loaded.Override(80, nil))
	report, err := driver.Run(t.Context(), loaded, simulate.New(simulate.Options{}), driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	runningCount := 0
	for _, slotCount := range report.Groups.SlotsByNAT {
		runningCount += slotCount
	}
	require.InDelta(t, 27, runningCount, 5, "the operator can recover 22 to 32 honest members")
	require.Equal(t, 4, report.Groups.MaxTargetColluders)
	require.Zero(t, report.Groups.Recoveries+report.Groups.WithQuorum)
	// The audit counts a write as lost if it cannot read it.
	knownbug.ExpectFailure(t, `Messages:\s+(max_lost_writes|max_lookup_p99_ms|min_lookup_success_share|min_write_success_share) fails`, func(t require.TestingT) {
		for _, verdict := range slices.Concat(report.Brief.Expectations, report.Product.Expectations) {
			assert.True(t, verdict.Passed, "%s fails", verdict.Name)
		}
	}, func() {
		require.Zero(t, report.Check.Forged+report.Check.RolledBack+report.Check.FalseNotFound, report.Check.Examples)
	})
}
