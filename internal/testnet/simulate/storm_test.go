package simulate_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// A seed decides whether the two groups replace 26 or 32 members, and so moves the ratio by a quarter. The mean of
// eight seeds has a standard error of about 0.15.
func TestKnownBugStormMoreThanDoublesTheUpload(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	var ratios [8]float64
	t.Run("seeds", func(t *testing.T) {
		for index := range ratios {
			t.Run(strconv.Itoa(index+1), func(t *testing.T) {
				t.Parallel()
				ratios[index] = measureUploadRatio(t, uint64(index+1))
			})
		}
	})
	t.Log("upload ratios:", ratios)
	var sum float64
	for _, ratio := range ratios {
		sum += ratio
	}
	knownbug.ExpectMiss(t, "mean upload ratio", sum/float64(len(ratios)), 2, 3.5)
}

// measureUploadRatio returns the mean upload during the storm, divided by that of the minute before.
func measureUploadRatio(t *testing.T, seed uint64) float64 {
	loaded, err := scenario.Load("../../../scenarios/storm_gradual.toml")
	require.NoError(t, err)
	require.NoError(t, loaded.Override(128, &seed))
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
	return computeMeanUpload(60, 660) / computeMeanUpload(0, 60)
}
