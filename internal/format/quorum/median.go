package quorum

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// maxExactUncertainty covers clocks that agree, but are rounded to seconds and read at different times.
	maxExactUncertainty = 2 * time.Second
	// maxUsableUncertainty covers a bare quorum of home clocks, of which most are wrong by up to 5 s.
	maxUsableUncertainty = 10 * time.Second
)

// MedianTime is the median of the clocks that members have reported.
type MedianTime struct {
	time.Time
	// uncertainty is the width of the interval in which the other members could put the median of all. A majority
	// is at or after its start, and one is at or before its end, so no minority can move it past the other clocks.
	uncertainty time.Duration
}

// ComputeMedianTime sorts times, which are those of at least a majority of config, and returns their median.
func ComputeMedianTime(times []time.Time, config *ring.Config) MedianTime {
	slices.SortFunc(times, time.Time.Compare)
	return MedianTime{times[(len(times)-1)/2], times[config.Majority()-1].Sub(times[len(times)-config.Majority()])}
}

// IsExact reports whether m needs no further clocks.
func (m MedianTime) IsExact() bool { return m.uncertainty <= maxExactUncertainty }

// EstimateDeviation returns how far the median of another quorum is likely to be from m.
func (m MedianTime) EstimateDeviation() time.Duration {
	return min(m.uncertainty, maxUsableUncertainty) / 4
}

// IsUsable reports whether m may count as the network time if no further member answers.
func (m MedianTime) IsUsable() bool { return m.uncertainty <= maxUsableUncertainty }

// FindMedianTime returns the median of the times in the votes of voters, which are a quorum, in whole seconds.
func (t *Tally) FindMedianTime(voters ring.Slots) MedianTime {
	var times []time.Time
	for slot := range voters.All() {
		times = append(times, time.Unix(int64(min(t.votes[slot].Deadline, record.MaxExpiresAt)), 0))
	}
	return ComputeMedianTime(times, t.config)
}
