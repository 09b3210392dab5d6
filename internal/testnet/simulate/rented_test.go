package simulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRentedCoresAreUnevenAndServeSeededRecords(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	loaded, err := scenario.Load("testdata/small.toml")
	require.NoError(t, err)
	loaded.Attack.Share, loaded.Attack.Strategies = 0, nil
	backend := simulate.New(simulate.Options{IsParallel: true, SeedRecords: true, PeersPerCore: 10, HasRentedCores: true})
	report, err := driver.Run(t.Context(), loaded, backend, driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	require.True(t, report.Check.Passed(), report.Check.Examples)
	require.GreaterOrEqual(t, report.AuditedKeys, 90)
	require.Empty(t, backend.Findings().Violation)
	require.Equal(t, 3, report.Machines.Count)
	require.Equal(t, 2, report.Machines.Busiest[0])
}
