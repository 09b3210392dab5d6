package faultinjection

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

// Every tenth seed has the product's supervisor, and starts a group of over minGroupSize
// members as a growing one, which gets no old disk images, and no clock steps beside expiring values.
func TestFullSizeRingWithTheProductSupervisorBreaksNoInvariant(t *testing.T) {
	slowtest.Skip(t)
	const seedStep, maxSeed = 20, 200
	runCount := 0
	for seed := uint64(seedStep); seed <= maxSeed; seed += seedStep {
		r := newRun(seed, nil)
		if !r.isGrowing {
			continue
		}
		r.isGrowing = false
		runCount++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := r.execute()
			require.False(t, result.IsFailure(), "without growth: %s", result.Describe())
		})
	}
	require.Positive(t, runCount)
}
