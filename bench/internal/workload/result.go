package workload

import (
	"math"
	"slices"
	"time"
)

// Result holds the measurements of one DHT.
type Result struct {
	// Idle is measured without faults, after the warm-up.
	Idle       Usage             `json:"idle"`
	Conditions []ConditionResult `json:"conditions"`
}

// ConditionResult holds the measurements under one Condition.
type ConditionResult struct {
	Name    string `json:"name"`
	Writes  Phase  `json:"writes"`
	Lookups Phase  `json:"lookups"`
}

// Usage is what the whole network consumed during an interval, maintenance included.
type Usage struct {
	Seconds       float64 `json:"duration_s"`
	CPUSeconds    float64 `json:"cpu_s"`
	Bytes         uint64  `json:"bytes"`
	Datagrams     uint64  `json:"datagrams"`
	LateDatagrams uint64  `json:"late_datagrams"`
	// LoadAverage is the machine's one-minute load average at the end of the interval.
	LoadAverage float64 `json:"load_average"`
}

// Phase summarizes operations of one kind. The five counts are disjoint.
type Phase struct {
	CorrectCount int `json:"correct"`
	// FailedCount counts errors and timeouts.
	FailedCount int `json:"failed"`
	// StaleCount counts values older than a write that had reported success.
	StaleCount int `json:"stale"`
	// MissingCount counts "not found" answers after a write had reported success.
	MissingCount int `json:"missing"`
	// WrongCount counts values that nobody wrote to the key.
	WrongCount      int     `json:"wrong"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	Usage
	// Latencies is sorted. An operation without a correct result has the latency of the timeout.
	Latencies []time.Duration `json:"-"`
}

type sample struct {
	outcome outcome
	latency time.Duration
}

func summarizeSamples(samples []sample, timeout time.Duration, usage Usage) Phase {
	phase := Phase{Usage: usage}
	counts := map[outcome]*int{
		outcomeCorrect: &phase.CorrectCount, outcomeFailed: &phase.FailedCount, outcomeStale: &phase.StaleCount,
		outcomeMissing: &phase.MissingCount, outcomeWrong: &phase.WrongCount,
	}
	for _, s := range samples {
		*counts[s.outcome]++
		if s.outcome != outcomeCorrect {
			s.latency = timeout
		}
		phase.Latencies = append(phase.Latencies, min(s.latency, timeout))
	}
	slices.Sort(phase.Latencies)
	phase.P50Milliseconds, phase.P99Milliseconds = computeQuantile(phase.Latencies, 0.50), computeQuantile(phase.Latencies, 0.99)
	return phase
}

// computeQuantile returns the nearest-rank quantile of sorted, in whole milliseconds.
func computeQuantile(sorted []time.Duration, probability float64) float64 {
	rank := int(math.Ceil(probability * float64(len(sorted))))
	return math.Round(sorted[rank-1].Seconds() * 1000)
}

// OperationCount returns the number of operations.
func (p Phase) OperationCount() int { return len(p.Latencies) }
