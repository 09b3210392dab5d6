package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

func TestStatusWarnsOfUnfinishedConflictingAndManyResets(t *testing.T) {
	lower, upper := keyspace.Prefix{}.Extend(0, 1), keyspace.Prefix{}.Extend(1, 1)
	buildList := func(prefix keyspace.Prefix, firstNumber, count uint32) *ring.ResetList {
		list := new(ring.ResetList)
		for index := range count {
			list.Resets = append(
				list.Resets,
				ring.Reset{Number: firstNumber + index, Ranges: []ring.ResetRange{{Prefix: prefix}}},
			)
		}
		return list
	}
	healthy := coordinator.Status{
		State:  coordinator.StateRunning,
		Resets: buildList(lower, 7, 1),
		Gaps:   []keyspace.Prefix{upper},
	}
	require.Empty(t, listResetWarnings(healthy))
	for expected, adjust := range map[string]func(*coordinator.Status){
		"Range 0* has no group since reset 7": func(s *coordinator.Status) { s.Gaps = []keyspace.Prefix{lower} },
		"Resets 7 and 9 were signed from": func(s *coordinator.Status) {
			s.ConflictingResets = buildList(upper, 9, 1)
		},
		"The list of 600 resets takes": func(s *coordinator.Status) { s.Resets = buildList(lower, 7, 600) },
	} {
		status := healthy
		adjust(&status)
		warnings := listResetWarnings(status)
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0], expected)
	}
}
