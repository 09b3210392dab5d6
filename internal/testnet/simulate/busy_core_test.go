package simulate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/testseed"
)

// expectFailedLookupsAfterAFault expects a miss in the second window of the scenario, which starts a minute after its fault.
// It skips a seed whose core is overloaded before the fault, or not after it. The share can fall to zero, so the bound is
// the audit: with free computation, it reads every saved write.
func expectFailedLookupsAfterAFault(t *testing.T, name string, cpuSlowdown float64) {
	t.Parallel()
	const seedCount, shareName = 10, "min_lookup_success_share"
	for offset := range uint64(seedCount) {
		result := simulateOverload(t, name, cpuSlowdown, func(s *scenario.Scenario) { s.Seed = testseed.Get(t, 1) + offset })
		windows := slices.DeleteFunc(slices.Clone(result.Brief.Expectations), func(v report.Verdict) bool { return v.Name != shareName })
		if windows[0].Passed && !windows[1].Passed {
			expectMissedLimit(t, result, shareName+" 80-110 s", 0)
			require.Positive(t, result.AuditedKeys)
			require.True(t, result.Check.Passed(), result.Check.Examples)
			return
		}
	}
	require.Fail(t, "the known bug did not show", "in %d seeds", seedCount)
}

func TestKnownBugPartitionOfBusyMachinesFailsLookupsOnTheLargerSide(t *testing.T) {
	slowtest.Skip(t)
	expectFailedLookupsAfterAFault(t, "busy_partition", 52)
}

func TestKnownBugRecoveryOnBusyMachinesExceedsAMinute(t *testing.T) {
	slowtest.Skip(t)
	expectFailedLookupsAfterAFault(t, "busy_recovery", 40)
}
