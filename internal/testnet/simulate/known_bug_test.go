package simulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
)

// 36 members survive, and the 4 colluders among them sign nothing. No automatic recovery is safe from the other 32.
// The package node has the same case with the operator's command.
func TestKnownBugMajorityWithSilentColludersNeedsTheOperator(t *testing.T) {
	t.Parallel()
	loaded, err := scenario.Load("../../../scenarios/adversary/majority_with_colluders.toml")
	require.NoError(t, err)
	require.NoError(t, loaded.Override(80, nil))
	report, err := driver.Run(t.Context(), loaded, simulate.New(simulate.Options{}), driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	require.Zero(t, report.Check.Forged+report.Check.RolledBack+report.Check.FalseNotFound, report.Check.Examples)
	knownbug.ExpectFailure(t, "the range stays unavailable", func(t require.TestingT) {
		require.True(t, report.Passed, "the range stays unavailable")
	})
}
