package scale

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRunAnswersEveryLookupWithTheDirectory(t *testing.T) {
	slowtest.Skip(t)
	s, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(t, err)
	s.Pollen.GroupSize, s.Attack.Share = 16, 0.02
	options := Options{Groups: 256, ZipfExponent: 0.9, Clients: 2, Warmup: time.Minute, Duration: 3 * time.Minute, Logins: 1, ColdClients: 10}
	result, err := Run(t.Context(), s, options)
	require.NoError(t, err)
	for _, lookups := range []Lookups{result.Steady, result.Login, result.Cold, result.ColdWithRoutes} {
		assert.GreaterOrEqual(t, float64(lookups.SuccessShare), 0.9)
		assert.Greater(t, float64(lookups.Datagrams), float64(s.Pollen.GroupSize))
	}
	assert.Zero(t, result.Cold.CachedShare)
	// A few groups of 16 have no member with an address.
	assert.GreaterOrEqual(t, result.Rows, 250)
	assert.Positive(t, result.HeapBytes)

	options.Groups = 100
	_, err = Run(t.Context(), s, options)
	assert.ErrorContains(t, err, "power of two")
}

func TestKnownBugLookupNeedsMoreDatagramsThanAGroupHasMembers(t *testing.T) {
	slowtest.Skip(t)
	s, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(t, err)
	result, err := Run(t.Context(), s, Options{Groups: 2, Clients: 1, Warmup: time.Minute, Duration: 3 * time.Minute})
	require.NoError(t, err)
	assert.InDelta(t, 1, float64(result.Steady.SuccessShare), 0)
	knownbug.ExpectMiss(t, "datagrams for each lookup", float64(result.Steady.Datagrams), float64(s.Pollen.GroupSize-1), 230)

	// A faulty leader causes a second round.
	s.Attack.Share = 0
	result, err = Run(t.Context(), s, Options{Groups: 2, Clients: 1, Warmup: time.Minute, Duration: 3 * time.Minute})
	require.NoError(t, err)
	assert.Less(t, float64(result.Steady.Datagrams), float64(2*s.Pollen.GroupSize))
}

func TestFalsePagesSpoilFewRows(t *testing.T) {
	slowtest.Skip(t)
	loaded, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(t, err)
	loaded.Pollen.GroupSize, loaded.Attack.Strategies = 32, adversary.ListPageTactics()
	s := newStudy(t.Context(), loaded, Options{Groups: 256, Clients: 12, Warmup: time.Minute, Duration: time.Minute})
	result := s.measure()
	require.NoError(t, s.checkLookups())
	assert.Greater(t, float64(result.Entries.KnownShare), 0.98)
	assert.Less(t, float64(result.Entries.NoMemberShare), 0.03)
	require.Len(t, loaded.Attack.Strategies, 3)
	for _, name := range loaded.Attack.Strategies {
		hasActed := func(c *adversary.Colluder) bool { return c.Counts()[name] > 0 }
		assert.True(t, slices.ContainsFunc(s.colluders, hasActed), "tactic %s has not acted", name)
	}
}

func TestMeasureGroupRunsTheMembershipProtocol(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(t, err)
	s.Pollen.GroupSize = 7
	result, err := MeasureGroup(t.Context(), s, Options{Groups: 16, Clients: 1, Duration: 20 * time.Minute})
	require.NoError(t, err)
	assert.Positive(t, result.Reconfigurations)
	assert.Positive(t, result.Upload["heartbeat"])
	assert.InDelta(t, 16, float64(result.State["routes"].P50), 0)
}
