package faultinjection

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViolationWithTooManyColludersIsNotAFailure(t *testing.T) {
	r := newRun(1, nil)
	r.groupSize, r.colluderSlots, r.minimalWrites = 4, 2, true
	r.tactics, r.faults = []string{"ack_then_discard", "deny_existence"}, nil
	result := r.execute()
	require.Contains(t, result.BrokenAssumption, "has 2 faulty members of 4")
	require.Contains(t, result.Violation, "saved write lost")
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
	require.Contains(t, result.Violation, "no convergence")
}
