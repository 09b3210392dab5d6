package simulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The seed decides how many members are reachable.
func TestFewReachableMembersCarryTheLoadOfTheirGroup(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const sampleCount, maxSeed = 3, 40
	foundCount := 0
	for seed := uint64(1); foundCount < sampleCount; seed++ {
		require.LessOrEqual(t, seed, uint64(maxSeed), "too few seeds have a group with at most one reachable member")
		result := simulateOverload(t, "few_reachable_members", 0, func(s *scenario.Scenario) { s.Seed = seed })
		require.True(t, result.Check.Passed(), result.Check.Examples)
		require.GreaterOrEqual(t, float64(min(result.Lookups.SuccessShare, result.Writes.SuccessShare)), 0.99, "seed %d", seed)
		if result.Groups.SlotsByNAT["public"] <= 1 {
			foundCount++
		}
	}
}
