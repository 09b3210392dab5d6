package simulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The seed decides how many members are reachable. Every group with one shows the bug, and a group with two may.
func TestKnownBugFewReachableMembersLimitTheLoadOfTheirGroup(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const minSuccessShare = 0.4
	singleMemberCount := 0
	for seed := uint64(1); seed <= 6; seed++ {
		setSeed := func(s *scenario.Scenario) { s.Seed = seed }
		result := simulateOverload(t, "few_reachable_members", 0, setSeed)
		reachableCount, share := result.Groups.SlotsByNAT["public"], float64(result.Lookups.SuccessShare)
		t.Logf("seed %d: %d reachable members serve %.3f of the lookups", seed, reachableCount, share)
		require.True(t, result.Check.Passed(), result.Check.Examples)
		require.GreaterOrEqual(t, share, minSuccessShare)
		if reachableCount > 1 {
			continue
		}
		singleMemberCount++
		control := simulateOverload(t, "few_reachable_members", 0, setSeed, func(s *scenario.Scenario) { s.Network.NAT = nil })
		require.GreaterOrEqual(t, float64(control.Lookups.SuccessShare), 0.99, "the load is too high for reachable members too")
		expectMissedLimit(t, result, "min_lookup_success_share", minSuccessShare)
	}
	require.Positive(t, singleMemberCount, "no seed has a group with one reachable member")
}
