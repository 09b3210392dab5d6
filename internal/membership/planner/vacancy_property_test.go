package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// The lists are shorter or longer than the group, repeat candidates and name members.
func TestVacancyStaysUnfilledOnlyIfTheReserveHasNoCandidateLeft(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		config := buildGroup(1 + random.IntN(ring.MaxGroupSize))
		config.RotationCursor, config.ReserveCursor = uint8(random.IntN(64)), uint16(max(0, random.IntN(80)-40))
		list := buildList(10+random.Uint64N(2), 1+random.IntN(ring.MaxGroupSize), random.IntN(40))
		proposal := &message.Proposal{Vacant: ring.Slots(random.Uint64()&random.Uint64()) & config.AllSlots()}
		for index := range list.Candidates {
			switch random.IntN(8) {
			case 0:
				list.Candidates[index].ID = config.Members[random.IntN(config.Size())].ID
			case 1:
				list.Candidates[index] = list.Candidates[random.IntN(len(list.Candidates))]
			case 2:
				proposal.Skipped = append(proposal.Skipped, uint16(index))
			}
		}
		filled := fillVacancies(config, list, proposal, ring.MaxGroupSize)
		require.Equal(t, proposal.Vacant, filled.replaced|filled.Unfilled)
		require.NoError(t, wire.Decode(wire.Encode(filled.Next), new(ring.Config)), "the members must be distinct")
		for _, index := range proposal.Skipped {
			id := list.Candidates[index].ID
			require.Equal(t, config.FindSlot(id) >= 0 && filled.Next.FindSlot(id) >= 0, filled.Next.FindSlot(id) >= 0)
		}
		if filled.Unfilled != 0 {
			_, hasCandidate := filled.takeFromReserve()
			require.False(t, hasCandidate)
		}
		slices.Reverse(proposal.Skipped)
		require.Equal(t, filled.Next, fillVacancies(config, list, proposal, ring.MaxGroupSize).Next)
	}
}
