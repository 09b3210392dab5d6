package admission

import "pollen.example/pollen/internal/format/ring"

// reservePerSlot sets the depth of the reserve: 320 for 64 slots. In 12 hours at 15% hourly
// churn, a group consumes about 6 of its 7 candidates per slot, most of them offline by then.
const reservePerSlot = 5

// CountReserveCandidates returns the size of a full reserve for groupSize slots.
func CountReserveCandidates(groupSize int) int { return groupSize * reservePerSlot }

// CountListSamples returns the number of distinct samples in a full list for groupSize slots.
func CountListSamples(groupSize int) int {
	return groupSize * (ring.CandidatesPerSlot + reservePerSlot)
}

// ArrangeCandidates returns the ring.CandidateList.Candidates for slotCount slots. samples are
// distinct, in the order drawn, and not empty. If they are fewer than a full list holds, slots
// share candidates with each other and with the reserve, which has no duplicates. Only then may spares follow the result.
func ArrangeCandidates(samples []*ring.Contact, slotCount int) []*ring.Contact {
	reserveSize := min(len(samples), CountReserveCandidates(slotCount))
	candidates := make([]*ring.Contact, slotCount*ring.CandidatesPerSlot+reserveSize)
	for index := range candidates {
		candidates[index] = samples[index%len(samples)]
	}
	return candidates
}
