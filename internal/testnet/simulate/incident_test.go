package simulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestReportDescribesTheMembersOfAnUnreadableRange(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	loaded, err := scenario.Load("testdata/small.toml")
	require.NoError(t, err)
	loaded.Attack, loaded.Duration, loaded.Expect.AuditTimeout = scenario.Attack{}, 20*time.Second, 20*time.Second
	loaded.Pollen.ListInterval = time.Hour // No rotation changes the members between their selection and their crash.
	loaded.Events = []scenario.Event{{
		Kind: scenario.EventStorm, At: 19 * time.Second, Select: scenario.SelectGroup, MemberCount: 10, Departure: scenario.Departure{CrashShare: 1},
	}}
	report, err := driver.Run(t.Context(), loaded, simulate.New(simulate.Options{}), driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	require.Positive(t, report.Check.LostWrites)

	require.NotEmpty(t, report.Incidents)
	// The other group shares some of the crashed peers, and can stop too.
	incident := report.Incidents[0]
	for _, other := range report.Incidents {
		if len(other.Members) < len(incident.Members) {
			incident = other
		}
	}
	require.NotEmpty(t, incident.UnreadableKeys)
	for _, key := range incident.UnreadableKeys {
		require.Contains(t, key.Error, "unavailable")
		require.Equal(t, 6, key.AnswerCount)
		require.Positive(t, key.HolderCount, "the survivors hold the saved version")
	}
	require.Contains(t, incident.Timeline[0], "active=16")
	require.Contains(t, incident.Timeline[len(incident.Timeline)-1], "=6 suspects=10", "the polls continue during the audit")
	require.Len(t, incident.Members, 6)
}
