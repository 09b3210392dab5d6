package simulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestKnownBugStormMoreThanDoublesTheUpload(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	loaded, err := scenario.Load("../../../scenarios/storm_gradual.toml")
	require.NoError(t, err)
	require.NoError(t, loaded.Override(128, nil))
	report, err := driver.Run(t.Context(), loaded, simulate.New(simulate.Options{}), driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	require.True(t, report.Brief.Passed)
	computeMeanUpload := func(from, to float64) float64 {
		var sum, count float64
		for _, point := range report.Timeline {
			if from <= point.FromSeconds && point.FromSeconds < to {
				sum, count = sum+float64(point.UploadMeanBytes), count+1
			}
		}
		return sum / count
	}
	ratio := computeMeanUpload(60, 660) / computeMeanUpload(0, 60)
	knownbug.ExpectMiss(t, "upload ratio", ratio, 2, 3.5)
}
