package faultinjection

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

func TestViolationWithTooManyColludersIsNotAFailure(t *testing.T) {
	r := newRun(1, nil)
	r.groupSize, r.colluderSlots, r.minimalWrites = 4, 2, true
	r.tactics, r.faults = []string{"ack_then_discard", "deny_existence"}, nil
	result := r.execute()
	require.Contains(t, result.BrokenAssumption, "has 2 faulty members of 4")
	require.Contains(t, result.ExcusedViolation, "saved write lost")
	require.False(t, result.IsFailure())
}

func TestGroupWithoutHonestMajorityIsOutsideTheAssumptions(t *testing.T) {
	r := newRun(1, nil)
	r.groupSize, r.genesisDepth, r.colluderSlots = 4, 0, 0
	r.faults = []fault{{"erase_all_but_one", func(r *run) bool {
		for _, member := range r.monitor.ListCurrent()[0].Members[1:] {
			for _, m := range r.machines {
				if m.id == member.ID {
					r.eraseDisk(m)
				}
			}
		}
		return true
	}}}
	result := r.execute()
	require.Contains(t, result.BrokenAssumption, "honest members left")
	require.Contains(t, result.ExcusedViolation, "no convergence")
}

func TestBrokenAssumptionExcusesOnlyItsOwnRange(t *testing.T) {
	r, lower := newRun(1, nil), keyspace.Prefix{Length: 1}
	r.genesisDepth, r.colluderSlots, r.faults = 1, 0, nil
	r.monitor.ReportBrokenAssumption(lower, "the lower half has too many colluders")
	for _, half := range []keyspace.Prefix{lower, lower.Sibling()} {
		r.monitor.RecordSaved(half.FirstKey(), record.Version{Sequence: 1})
	}
	result := r.execute()
	require.Regexp(t, "saved write lost.* key 00000000", result.ExcusedViolation)
	require.Regexp(t, "saved write lost.* key 80000000", result.Violation)
	require.True(t, result.IsFailure())
}
