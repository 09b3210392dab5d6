package placement

import (
	"math"

	"pollen.example/pollen/internal/format/ring"
)

// The reference network of ComputeRisk and SimulateDay.
const (
	referenceColluderShare = 0.05
	referenceHourlyChurn   = 0.15
)

// Risk describes how often a group has more colluders than a limit.
type Risk struct {
	// Share is the probability just before a rotation, when it is highest.
	Share float64
	// YearlyCrossings is the expected number of times that one group passes the limit in a year.
	YearlyCrossings float64
}

// ComputeRisk returns the Risk of a group that gets every list. Colluders leave only when their term
// ends, so each crossing of limit ends at a rotation.
func ComputeRisk(limit int) Risk {
	interval := ring.DefaultTiming().ListInterval
	addSlots := func(distribution []float64, ageInLists int) []float64 {
		hours := float64(ageInLists) * interval.Hours()
		share := 1 - (1-referenceColluderShare)*math.Pow(1-referenceHourlyChurn, hours*referenceColluderShare)
		for range ring.MaxGroupSize / ring.ListsPerTerm {
			distribution = addTrial(distribution, share)
		}
		return distribution
	}
	staying := []float64{1}
	for age := 1; age < ring.ListsPerTerm; age++ {
		staying = addSlots(staying, age)
	}
	leaving, joining := addSlots([]float64{1}, ring.ListsPerTerm), addSlots([]float64{1}, 0)
	var risk Risk
	for count, probability := range staying {
		exceeded := probability * sumAbove(leaving, limit-count)
		risk.Share += exceeded
		risk.YearlyCrossings += exceeded * (1 - sumAbove(joining, limit-count)) * 365 * 24 / interval.Hours()
	}
	return risk
}

// addTrial returns the distribution of a count after one more Bernoulli trial.
func addTrial(distribution []float64, successProbability float64) []float64 {
	next := make([]float64, len(distribution)+1)
	for count, probability := range distribution {
		next[count] += probability * (1 - successProbability)
		next[count+1] += probability * successProbability
	}
	return next
}

func sumAbove(distribution []float64, limit int) (sum float64) {
	for _, probability := range distribution[min(max(0, limit+1), len(distribution)):] {
		sum += probability
	}
	return sum
}
