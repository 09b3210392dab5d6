package simulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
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

// On seed 80, no member is reachable, and the supervisor creates the ring before any has registered a relay.
func TestNewGroupWhoseMembersHaveNoRelaysYetServes(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	result := simulateOverload(t, "few_reachable_members_symmetric", 0, func(s *scenario.Scenario) { s.Seed = 80 })
	require.True(t, result.Check.Passed(), result.Check.Examples)
	require.GreaterOrEqual(t, float64(result.Lookups.SuccessShare), 0.99)
}

// countReachableMembers runs only the genesis of few_reachable_members_symmetric.
func countReachableMembers(t *testing.T, seed uint64) int {
	result := simulateOverload(t, "few_reachable_members_symmetric", 0, func(s *scenario.Scenario) { s.Seed, s.Warmup, s.Duration = seed, 0, time.Second })
	return result.Groups.SlotsByNAT["public"]
}

// The seed decides how many members are reachable. All other datagrams cross the uplinks of about three relays.
func TestKnownBugRelaysLimitTheWritesOfAGroupWithoutReachableMembers(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const maxSeed, expectedShare, minWriteShare = 200, 0.99, 0.5
	const minSeedCount = 13
	seenCounts := map[int]bool{}
	for seed := uint64(1); !seenCounts[0] || !seenCounts[1]; seed++ {
		require.LessOrEqual(t, seed, uint64(maxSeed), "the seeds lack a group with no or with one reachable member")
		if seenCounts[1] && seed > minSeedCount && countReachableMembers(t, seed) > 0 {
			continue
		}
		result := simulateOverload(t, "few_reachable_members_symmetric", 0, func(s *scenario.Scenario) { s.Seed = seed })
		require.True(t, result.Check.Passed(), result.Check.Examples)
		require.GreaterOrEqual(t, float64(result.Lookups.SuccessShare), expectedShare, "lookups of seed %d", seed)
		reachableCount, writeShare := result.Groups.SlotsByNAT["public"], float64(result.Writes.SuccessShare)
		seenCounts[reachableCount] = true
		if reachableCount == 0 {
			knownbug.ExpectMiss(t, "share of saved writes", writeShare, expectedShare, minWriteShare)
		} else {
			require.GreaterOrEqual(t, writeShare, expectedShare, "writes of seed %d", seed)
		}
	}
}
