package planner

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// placementAttack is one group of 64 under 15% hourly churn. The attacker has 5% of the samples, and knows the list
// and the rules. The first byte of a colluder's ID is 1.
type placementAttack struct {
	random *rand.Rand
	config *ring.Config
	list   *ring.CandidateList
}

func (a *placementAttack) drawID() (id identity.ID) {
	if a.random.Float64() < 0.05 {
		id[0] = 1
	}
	binary.BigEndian.PutUint64(id[1:], a.random.Uint64())
	return id
}

func (a *placementAttack) vacate(config *ring.Config, slot int) *ring.Config {
	return DeriveMembers(config, a.list, &message.Proposal{Vacant: ring.Slots(0).With(slot)}, 1)
}

// listSlots returns the slots of the colluders or of the honest members, the longest remaining term first.
func listSlots(config *ring.Config, isColluder bool) (slots []int) {
	for offset := range config.Size() {
		slot := (int(config.RotationCursor) + config.Size() - 1 - offset) % config.Size()
		if (config.Members[slot].ID[0] == 1) == isColluder {
			slots = append(slots, slot)
		}
	}
	return slots
}

// sumColluderTerms returns the remaining terms of all colluders, in ended slots.
func sumColluderTerms(config *ring.Config) (sum int) {
	for _, slot := range listSlots(config, true) {
		sum += (slot+config.Size()-int(config.RotationCursor))%config.Size() + 1
	}
	return sum
}

// evict silences up to maxCount honest members. Each step takes the highest gain for each eviction, and may first
// advance a queue by evicting members with similar terms.
func (a *placementAttack) evict(maxCount int) {
	honest, best, bestCount, bestGain := listSlots(a.config, false), a.config, 0, 0.0
	for rank, slot := range honest {
		advanced := a.config
		for index, other := range honest[rank:min(rank+maxCount, len(honest))] {
			if index > 0 {
				advanced = a.vacate(advanced, other)
			}
			next := a.vacate(advanced, slot)
			if gain := float64(sumColluderTerms(next)-sumColluderTerms(a.config)) / float64(index+1); gain > bestGain {
				best, bestCount, bestGain = next, index+1, gain
			}
		}
	}
	if bestCount > 0 {
		a.config = best
		a.evict(maxCount - bestCount)
	}
}

// replaceFailed lets a colluder resign first, if that pays.
func (a *placementAttack) replaceFailed(slot int, mayResign bool) {
	outcomes := []*ring.Config{a.vacate(a.config, slot)}
	for _, colluder := range listSlots(a.config, true) {
		if mayResign {
			outcomes = append(outcomes, a.vacate(a.vacate(a.config, colluder), slot))
		}
	}
	a.config = slices.MaxFunc(outcomes, func(x, y *ring.Config) int { return sumColluderTerms(x) - sumColluderTerms(y) })
}

func measureMeanColluders(listCount, evictionsPerList int, mayResign bool) float64 {
	a := &placementAttack{random: rand.New(rand.NewPCG(1, 1)), config: buildGroup(ring.MaxGroupSize)}
	for slot := range a.config.Members {
		a.config.Members[slot].ID = a.drawID()
	}
	colluderCount := 0
	for range listCount {
		a.list = buildList(a.config.ListNumber+1, ring.MaxGroupSize, ring.MaxGroupSize)
		for index := range a.list.Candidates {
			a.list.Candidates[index].ID = a.drawID()
		}
		a.config = DeriveMembers(a.config, a.list, &message.Proposal{}, 1)
		for _, slot := range a.random.Perm(ring.MaxGroupSize) {
			if a.random.Float64() < 0.04 && a.config.Members[slot].ID[0] != 1 {
				a.replaceFailed(slot, mayResign)
			}
		}
		a.evict(evictionsPerList)
		colluderCount += len(listSlots(a.config, true))
	}
	return float64(colluderCount) / float64(listCount)
}

func TestAttackerThatSilencesThreeMembersForEachListStaysUnderTwelveColluders(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	mean := measureMeanColluders(400, 3, true)
	t.Logf("mean colluders: %.2f", mean)
	require.Less(t, mean, 12.0)
}

func TestTimedResignationsGainUnderFivePercent(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	passive, resigning := measureMeanColluders(4000, 0, false), measureMeanColluders(4000, 0, true)
	t.Logf("mean colluders: %.2f, and %.2f with resignations", passive, resigning)
	require.Less(t, resigning, 1.05*passive)
}

func TestVacancyTakesItsQueueAndThenTheReserve(t *testing.T) {
	list := buildList(10, 64, 32)
	start := uint16(list.ReserveStart())
	proposal := &message.Proposal{Vacant: ring.Slots(0).With(3).With(5).With(20), Skipped: []uint16{start + 4}}
	filled := assignSlots(buildGroup(64), list, proposal, 21)
	require.Equal(t, []uint16{start, start + 8, start + 1}, filled.Chosen)
	require.EqualValues(t, 3, filled.Next.ReplacementCount)
	require.Zero(t, filled.Next.ReserveCursor)

	proposal.Vacant = ring.Slots(0).With(6).With(7).With(60)
	filled = assignSlots(filled.Next, list, proposal, 21)
	require.Equal(t, []uint16{start + 12, start + 2, start + 3}, filled.Chosen)
	require.EqualValues(t, 4, filled.Next.ReserveCursor)
}

func TestVacancyTakesTheCandidateOfItsSlotIfItsTermEndsOrTheReserveIsUsedUp(t *testing.T) {
	ending := assignSlots(buildGroup(64), buildList(11, 64, 32), &message.Proposal{Vacant: 1 << 2}, 21)
	require.Equal(t, buildCandidateID(2*ring.CandidatesPerSlot), ending.Next.Members[2].ID)
	withoutReserve := assignSlots(buildGroup(64), buildList(10, 64, 0), &message.Proposal{Vacant: 1 << 9}, 21)
	require.Equal(t, []uint16{9 * ring.CandidatesPerSlot}, withoutReserve.Chosen)
}
