package probe

import (
	"maps"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/host/httpapi"
)

// Metrics accumulates results. It is safe for concurrent use.
type Metrics struct {
	durations *prometheus.HistogramVec

	mutex sync.Mutex
	// failing holds the latest result of each range in which that is not all OutcomeOK.
	failing                map[keyspace.Prefix]Result
	rangeCount, roundCount int
}

// NewMetrics returns empty Metrics.
func NewMetrics() *Metrics {
	m := &Metrics{failing: map[keyspace.Prefix]Result{}}
	m.durations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "pollen_probe_duration_seconds", Help: "Duration of the probe's operations, by operation and outcome.",
		Buckets: []float64{0.05, 0.1, 0.25, 0.5, 1, 2, 4, 8},
	}, []string{"operation", "outcome"})
	// A series that starts above zero would hide its first increase.
	for _, operation := range []string{"write", "lookup"} {
		m.durations.WithLabelValues(operation, OutcomeOK)
		m.durations.WithLabelValues(operation, OutcomeFailed)
	}
	m.durations.WithLabelValues("lookup", OutcomeWrong)
	return m
}

func (r Result) listMeasurements() map[string]Measurement {
	return map[string]Measurement{"write": r.Write, "lookup": r.Lookup}
}

// HasFailed reports whether either operation has an outcome other than OutcomeOK.
func (r Result) HasFailed() bool {
	return r.Write.Outcome != OutcomeOK || r.Lookup.Outcome != OutcomeOK
}

// AddResult records result, which replaces those of the ranges that it overlaps.
func (m *Metrics) AddResult(result Result) {
	for operation, measurement := range result.listMeasurements() {
		m.durations.WithLabelValues(operation, measurement.Outcome).Observe(measurement.Seconds)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.failing, func(prefix keyspace.Prefix, _ Result) bool { return prefix.Overlaps(result.Prefix) })
	if result.HasFailed() {
		m.failing[result.Prefix] = result
	}
}

// AddRound records the end of a round over rangeCount ranges.
func (m *Metrics) AddRound(rangeCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rangeCount, m.roundCount = rangeCount, m.roundCount+1
}

// Collect reports the current values.
func (m *Metrics) Collect(samples httpapi.Samples) {
	m.durations.Collect(samples)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	samples.AddGauge("probe_ranges", "Ranges in the probe's latest round.", float64(m.rangeCount), nil)
	samples.AddCounter("probe_rounds", "Rounds over all ranges.", uint64(m.roundCount), nil)
	for prefix, result := range m.failing {
		for operation, measurement := range result.listMeasurements() {
			if measurement.Outcome != OutcomeOK {
				labels := httpapi.Labels{"prefix": prefix.String(), "operation": operation}
				samples.AddGauge("probe_range_failing", "Present while the latest operation in a range has failed.", 1, labels)
			}
		}
	}
}
