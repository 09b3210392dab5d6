package aggregation

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

const (
	// A batch asks spareVoterCount members beyond a quorum, and one more at random, which may have become faster.
	spareVoterCount = 5
	// missWeight is the weight of one batch in a missRates entry. A member below minMissRate is always asked.
	missWeight, minMissRate = 0.2, 0.5
)

// voterScores lets a root spare the members that are dead, faulty or saturated, and its own uplink.
type voterScores struct {
	ref ring.Ref
	// missRates holds a moving average of how often an attestation in ref was complete without each slot that had been asked.
	missRates [ring.MaxGroupSize]float64
}

// chooseVoters returns the slots of config that the next batch asks first.
func (s *voterScores) chooseVoters(config *ring.Config, random *rand.Rand) (chosen ring.Slots) {
	if s.ref != config.Ref {
		*s = voterScores{ref: config.Ref}
	}
	slots := slices.Collect(config.AllSlots().All())
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(s.missRates[a], s.missRates[b]) })
	for index, slot := range slots {
		if index < config.Quorum()+spareVoterCount || s.missRates[slot] < minMissRate {
			chosen = chosen.With(slot)
		}
	}
	if others := config.AllSlots() &^ chosen; others != 0 {
		chosen = chosen.With(others.Pick(random))
	}
	return chosen
}

// addOutcome records the result of a batch that has asked the slots queried of ref first.
func (s *voterScores) addOutcome(ref ring.Ref, queried ring.Slots, result attested) {
	if s.ref != ref || result.tally == nil || result.tally.Config().Ref != ref {
		return
	}
	voted := result.tally.Voted()
	for slot := range (queried | voted).All() {
		s.missRates[slot] *= 1 - missWeight
		if !voted.Has(slot) {
			s.missRates[slot] += missWeight
		}
	}
}
