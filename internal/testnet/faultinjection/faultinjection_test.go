package faultinjection_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/faultinjection"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRandomFaultsBreakNoInvariant(t *testing.T) {
	slowtest.Skip(t)
	const seedCount, extraSeedCount, maxSeed = 200, 25, 1000
	// A ring of the campaign has no directory. TestFalsePagesSpoilFewRows of package scale requires those tactics.
	unusedTactics := slices.DeleteFunc(adversary.ListTactics(), func(name string) bool { return slices.Contains(adversary.ListPageTactics(), name) })
	runSeeds := func(firstSeed, count uint64) *faultinjection.Summary {
		summary := faultinjection.Run(t.Context(), faultinjection.Options{
			FirstSeed: firstSeed, SeedCount: count, WorkerCount: runtime.GOMAXPROCS(0),
			OnResult: func(result faultinjection.Result) { assert.False(t, result.IsFailure(), result.Describe()) },
		})
		require.EqualValues(t, count, summary.SeedCount)
		unusedTactics = slices.DeleteFunc(unusedTactics, func(name string) bool { return summary.TacticCounts[name] > 0 })
		return summary
	}
	summary := runSeeds(1, seedCount)
	// Some tactics have an occasion in one seed of a hundred, and every change of the product selects other seeds.
	for firstSeed := uint64(seedCount + 1); len(unusedTactics) > 0 && firstSeed <= maxSeed; firstSeed += extraSeedCount {
		runSeeds(firstSeed, extraSeedCount)
	}

	// A campaign that exercises nothing, or excuses everything, would pass too.
	assert.Less(t, summary.OutsideCount, seedCount/3)
	assert.NoError(t, summary.Check())
	assert.Greater(t, min(summary.ReadCount, summary.WriteCount), 20*seedCount)
	for _, origin := range []ring.Origin{ring.OriginChange, ring.OriginSplit, ring.OriginMerge, ring.OriginRecovery} {
		assert.Positive(t, summary.ConfigCounts[origin], "active configurations of origin %d", origin)
	}
	assert.Empty(t, unusedTactics)
	for _, name := range []string{"live", "deleted", "expired", "not_found", "blob", "revoked", "watched", "entry_saved", "inbox_listed", "inbox_rotated", "entries_acknowledged"} {
		assert.Greater(t, summary.OutcomeCounts[name], uint64(seedCount), "results that were %s", name)
	}
	for _, name := range []string{
		"put_saved", "conditional_saved", "conditional_refused", "signed_put_saved", "publish_saved", "publish_refused",
		"blob_forgotten", "devices_revoked", "device_put_saved", "signer_revoked", "write_cancelled", "write_unknown", "reset_complete", "reset_survivors", "reset_killed", "restored",
		"reads_overlapped", "addition_interrupted", "account_deleted", "limits_changed", "limits_read", "member_replaced", "members_returned",
	} {
		assert.Positive(t, summary.OutcomeCounts[name], "results that were %s", name)
	}
	for _, name := range faultinjection.ListFaults() {
		assert.Positive(t, summary.FaultCounts[name], "injections of fault %s", name)
	}
}

func TestSeedReproducesRun(t *testing.T) {
	slowtest.Skip(t)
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
