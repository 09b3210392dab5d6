package faultinjection

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// Every tenth seed has the product's supervisor, and starts a group of over minGroupSize
// members as a growing one, which gets no old disk images, and no clock steps beside expiring values.
func TestFullSizeRingWithTheProductSupervisorBreaksNoInvariant(t *testing.T) {
	slowtest.Skip(t)
	const seedStep, maxSeed, blockedResetSeed = 20, 200, 60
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
			check := func(t require.TestingT) {
				require.False(t, result.IsFailure(), "without growth: %s", result.Describe())
			}
			if seed != blockedResetSeed {
				check(t)
				return
			}
			// Two colluders of seven answer the probes of a reset, and supply no records.
			knownbug.ExpectFailure(t, "no convergence", check, func() {
				require.Contains(t, result.Violation, "no convergence")
				require.Empty(t, result.ExcusedViolation)
			})
		})
	}
	require.Positive(t, runCount)
}
