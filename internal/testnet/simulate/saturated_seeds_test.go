package simulate_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// This is TestSaturatedGroupReplacesItsDeadMembers with further seeds. The group loses its majority on about one in 24.
func TestSaturatedGroupRarelyLosesItsMajorityInASlowerStorm(t *testing.T) {
	slowtest.Skip(t)
	var lossCount atomic.Int32
	t.Run("seeds", func(t *testing.T) {
		for seed := uint64(1); seed <= 12; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				result := runOverload(t, "saturated_storm", 30, func(s *scenario.Scenario) { s.Seed = seed })
				require.Greater(t, float64(result.Lookups.SuccessShare), 0.06, "the writes displace the lookups")
				check := result.Check
				require.Zero(t, check.Forged+check.RolledBack+check.FalseNotFound, check.Examples)
				if check.LostWrites > 0 {
					lossCount.Add(1)
				}
			})
		}
	})
	require.LessOrEqual(t, lossCount.Load(), int32(2), "seeds with unreadable saved writes")
}
