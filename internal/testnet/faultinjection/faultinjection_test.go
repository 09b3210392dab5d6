package faultinjection_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/faultinjection"
)

func TestRandomFaultsBreakNoInvariant(t *testing.T) {
	const seedCount = 200
	summary := faultinjection.Run(t.Context(), faultinjection.Options{
		FirstSeed: 1, SeedCount: seedCount, WorkerCount: runtime.GOMAXPROCS(0),
		OnResult: func(result faultinjection.Result) { assert.False(t, result.IsFailure(), result.Describe()) },
	})
	require.Equal(t, seedCount, summary.SeedCount)

	// A campaign that exercises nothing, or excuses everything, would pass too.
	assert.Less(t, summary.OutsideCount, seedCount/3)
	assert.Greater(t, min(summary.ReadCount, summary.WriteCount), 20*seedCount)
	for _, origin := range []ring.Origin{ring.OriginChange, ring.OriginSplit, ring.OriginMerge, ring.OriginRecovery} {
		assert.Positive(t, summary.ConfigCounts[origin], "active configurations of origin %d", origin)
	}
	for _, name := range adversary.ListTactics() {
		assert.Positive(t, summary.TacticCounts[name], "actions of tactic %s", name)
	}
	for _, name := range []string{"live", "deleted", "expired", "not_found", "blob", "watched"} {
		assert.Greater(t, summary.OutcomeCounts[name], uint64(seedCount), "results that were %s", name)
	}
	for _, name := range faultinjection.ListFaults() {
		assert.Positive(t, summary.FaultCounts[name], "injections of fault %s", name)
	}
}

func TestSeedReproducesRun(t *testing.T) {
	checksums := map[uint32]bool{}
	for seed := range uint64(4) {
		var log bytes.Buffer
		result := faultinjection.RunSeed(seed, nil)
		require.Equal(t, result, faultinjection.RunSeed(seed, &log))
		require.Contains(t, log.String(), "faults end")
		checksums[result.TraceChecksum] = true
	}
	require.Len(t, checksums, 4)
}
