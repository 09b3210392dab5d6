package report

import (
	"maps"
	"math"
	"slices"
)

// histogramDigits is the number of significant decimal digits of a bucket's upper bound.
const histogramDigits = 3

// Histogram counts samples by the upper bound of their bucket, which exceeds a sample by less than
// 1%. Buckets are decimal, so a quantile meets a limit of three digits exactly if its sample does.
type Histogram map[float64]int

// Add counts one sample, which may be +Inf.
func (h Histogram) Add(sample float64) {
	if sample > 0 && !math.IsInf(sample, 1) {
		// tolerance keeps a sample that is a bound in its own bucket despite rounding errors.
		const tolerance = 1e-9
		exponent := int(math.Floor(math.Log10(sample))) + 1 - histogramDigits
		mantissa := math.Ceil(sample/math.Pow10(exponent) - tolerance)
		sample = mantissa * math.Pow10(max(0, exponent)) / math.Pow10(max(0, -exponent))
	}
	h[sample]++
}

// Count returns the number of samples.
func (h Histogram) Count() (sampleCount int) {
	for _, count := range h {
		sampleCount += count
	}
	return sampleCount
}

// Quantiles describes samples by the nearest-rank method.
type Quantiles struct {
	Min Number `json:"min"`
	P10 Number `json:"p10"`
	P50 Number `json:"p50"`
	P90 Number `json:"p90"`
	P99 Number `json:"p99"`
	Max Number `json:"max"`
}

// NewQuantiles describes samples without rounding them.
func NewQuantiles(samples []float64) Quantiles {
	h := Histogram{}
	for _, sample := range samples {
		h[sample]++
	}
	return h.Quantiles()
}

// Quantiles describes the samples.
func (h Histogram) Quantiles() Quantiles {
	bounds, sampleCount := slices.Sorted(maps.Keys(h)), h.Count()
	find := func(percent int) Number {
		rank := (sampleCount*percent + 99) / 100
		for _, bound := range bounds {
			rank -= h[bound]
			if rank <= 0 {
				return Number(bound)
			}
		}
		return Number(math.NaN())
	}
	return Quantiles{find(0), find(10), find(50), find(90), find(99), find(100)}
}

// AddCounts adds source to target, which may be nil, and returns it.
func AddCounts[Map ~map[Key]Count, Key comparable, Count int | uint64](target, source Map) Map {
	if target == nil {
		target = Map{}
	}
	for key, count := range source {
		target[key] += count
	}
	return target
}

// Samples holds a Histogram for each of several quantities.
type Samples map[string]Histogram

// Add adds one sample of each quantity in values.
func (s *Samples) Add(values map[string]float64) {
	if *s == nil {
		*s = Samples{}
	}
	for name, value := range values {
		if (*s)[name] == nil {
			(*s)[name] = Histogram{}
		}
		(*s)[name].Add(value)
	}
}

// Summarize returns the quantiles of each quantity.
func (s Samples) Summarize() map[string]Quantiles {
	summary := map[string]Quantiles{}
	for name, samples := range s {
		summary[name] = samples.Quantiles()
	}
	return summary
}
