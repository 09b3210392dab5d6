package simulate_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// This is TestSaturatedGroupReplacesItsDeadMembers with further seeds.
func TestKnownBugSaturatedGroupCanLoseItsMajorityInASlowerStorm(t *testing.T) {
	slowtest.Skip(t)
	var lossCount atomic.Int32
	t.Run("seeds", func(t *testing.T) {
		for seed := uint64(1); seed <= 12; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				check := runOverload(t, "saturated_storm", 30, func(s *scenario.Scenario) { s.Seed = seed }).Check
				require.Zero(t, check.Forged+check.RolledBack+check.FalseNotFound, check.Examples)
				if check.LostWrites > 0 {
					lossCount.Add(1)
				}
			})
		}
	})
	knownbug.ExpectMiss(t, "seeds with unreadable saved writes", lossCount.Load(), 0, 4)
}
