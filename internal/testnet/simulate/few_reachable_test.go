package simulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestKnownBugFewReachableMembersLimitTheLoadOfTheirGroup(t *testing.T) {
	slowtest.Skip(t)
	result := runOverload(t, "few_reachable_members", 0)
	require.True(t, result.Check.Passed(), result.Check.Examples)
	control := simulateOverload(t, "few_reachable_members", 0, func(s *scenario.Scenario) { s.Network.NAT = nil })
	t.Log("shares of successful lookups:", result.Lookups.SuccessShare, control.Lookups.SuccessShare)
	require.GreaterOrEqual(t, float64(control.Lookups.SuccessShare), 0.99, "the load is too high for reachable members too")
	expectMissedLimit(t, result, "min_lookup_success_share", 0.4)
}
