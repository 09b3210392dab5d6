package placement

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/planner"
)

// A step is one list interval. The day begins at the peak, after a warm-up of one term. The honest
// population halves within rampSteps, stays there for as long, and doubles again.
const (
	stepsPerHour = 4
	warmupSteps  = ring.ListsPerTerm
	rampSteps    = 6 * stepsPerHour
	lastStep     = warmupSteps + 24*stepsPerHour
)

// DayOptions configure SimulateDay.
type DayOptions struct {
	GroupCount int
	// HalvesAtNight applies to honest peers. Colluders stay, but only 5% of the samples are theirs if HasFixedShare is set.
	HalvesAtNight, HasFixedShare bool
	// OutageHours is the time without lists, from the peak.
	OutageHours int
	Seed        uint64
}

// Day holds counts of groups at the worst step of one day.
type Day struct {
	// OverFaultLimit have more than 21 colluders, and OverRecoveryLimit more than the 11 that a recovery from a majority tolerates.
	OverFaultLimit, OverRecoveryLimit, RefusingWrites int
	ColluderSlotCount                                 int
}

// dayModel draws peers from an infinite population. An ID holds the step at which its peer leaves, and none returns.
type dayModel struct {
	options DayOptions
	random  *rand.Rand
	// hazards is the cumulative hazard of an honest peer, and sampleShares the colluders' share of the samples, by step.
	hazards, sampleShares [lastStep + 1]float64
}

// SimulateDay fills the slots of independent groups with the product's rules.
func SimulateDay(options DayOptions) (worst Day) {
	m := &dayModel{options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	for step := range m.hazards {
		var fall, rise float64
		if elapsed := float64(step-warmupSteps) / rampSteps; options.HalvesAtNight {
			fall, rise = min(max(elapsed, 0), 1), min(max(elapsed-2, 0), 1)
		}
		m.hazards[step] = fall*math.Ln2 - math.Log(1-referenceHourlyChurn)*float64(step)/stepsPerHour
		m.sampleShares[step] = referenceColluderShare
		if !options.HasFixedShare {
			m.sampleShares[step] /= referenceColluderShare + (1-referenceColluderShare)*math.Exp2(rise-fall)
		}
	}
	var steps [lastStep + 1]Day
	for range options.GroupCount {
		m.simulateGroup(func(step int, config *ring.Config) { steps[step].addGroup(config) })
	}
	for _, counts := range steps[warmupSteps:] {
		worst = Day{
			max(worst.OverFaultLimit, counts.OverFaultLimit), max(worst.OverRecoveryLimit, counts.OverRecoveryLimit),
			max(worst.RefusingWrites, counts.RefusingWrites), max(worst.ColluderSlotCount, counts.ColluderSlotCount),
		}
	}
	return worst
}

func (m *dayModel) drawList(step int) *ring.CandidateList {
	list := &ring.CandidateList{Number: uint64(step + 1), Size: ring.MaxGroupSize, Candidates: make([]ring.Contact, admission.CountListSamples(ring.MaxGroupSize))}
	for index := range list.Candidates {
		departureStep, id := math.MaxUint8, &list.Candidates[index].ID
		if m.random.Float64() >= m.sampleShares[step] {
			departureStep, _ = slices.BinarySearch(m.hazards[:], m.hazards[step]+m.random.ExpFloat64())
		}
		id[0] = byte(departureStep)
		binary.BigEndian.PutUint64(id[1:], m.random.Uint64())
	}
	return list
}

func getDepartureStep(id identity.ID) int { return int(id[0]) }

func (m *dayModel) simulateGroup(onStep func(step int, config *ring.Config)) {
	list, config := m.drawList(0), &ring.Config{ListNumber: 1}
	for _, candidate := range m.drawList(0).Candidates[:ring.MaxGroupSize] {
		config.Members = append(config.Members, candidate.ToMember())
	}
	for step := 1; step <= lastStep; step++ {
		var proposal message.Proposal
		for slot, member := range config.Members {
			if getDepartureStep(member.ID) <= step {
				proposal.Vacant = proposal.Vacant.With(slot)
			}
		}
		for index, candidate := range list.Candidates {
			if getDepartureStep(candidate.ID) <= step {
				proposal.Skipped = append(proposal.Skipped, uint16(index))
			}
		}
		config = planner.DeriveMembers(config, list, &proposal, 1)
		onStep(step, config)
		if step <= warmupSteps || step >= warmupSteps+m.options.OutageHours*stepsPerHour {
			list = m.drawList(step)
			config = planner.DeriveMembers(config, list, new(message.Proposal), 1)
		}
	}
}

func (d *Day) addGroup(config *ring.Config) {
	colluderCount := 0
	for _, member := range config.Members {
		if getDepartureStep(member.ID) == math.MaxUint8 {
			colluderCount++
		}
	}
	d.ColluderSlotCount += colluderCount
	if colluderCount > config.FaultLimit() {
		d.OverFaultLimit++
	}
	if colluderCount >= config.Majority()-config.FaultLimit() {
		d.OverRecoveryLimit++
	}
	if config.IsListExhausted() {
		d.RefusingWrites++
	}
}
