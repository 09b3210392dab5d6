package quorum

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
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
	// AgreedTimes are those on which a majority may agree to within a second, together with the members that have not voted.
	AgreedTimes []time.Time
}

// ComputeMedianTime sorts times, which are those of at least a majority of config, and returns their median.
func ComputeMedianTime(times []time.Time, config *ring.Config) MedianTime {
	slices.SortFunc(times, time.Time.Compare)
	median := MedianTime{Time: times[(len(times)-1)/2], uncertainty: times[config.Majority()-1].Sub(times[len(times)-config.Majority()])}
	minVoteCount := max(config.Majority()-(config.Size()-len(times)), 1)
	for index, last := range times[minVoteCount-1:] {
		if last.Sub(times[index]) <= time.Second {
			median.AgreedTimes = append(median.AgreedTimes, times[index], last)
		}
	}
	return median
}

// IsExact reports whether m needs no further clocks.
func (m MedianTime) IsExact() bool { return m.uncertainty <= maxExactUncertainty }

// EstimateDeviation returns how far the median of another quorum may be from m, or zero if the clocks differ only by their rounding.
func (m MedianTime) EstimateDeviation() time.Duration {
	if m.uncertainty <= time.Second {
		return 0
	}
	return min(m.uncertainty, maxUsableUncertainty)
}

// IsUsable reports whether m may count as the network time if no further member answers.
func (m MedianTime) IsUsable() bool { return m.uncertainty <= maxUsableUncertainty }

// FindMedianTime returns the median of a quorum's answers to message.DeadlineNow, in whole seconds.
func (t *Tally) FindMedianTime() MedianTime {
	var times []time.Time
	for slot := range t.voted.All() {
		times = append(times, time.Unix(int64(min(t.votes[slot].Deadline, record.MaxExpiresAt)), 0))
	}
	return ComputeMedianTime(times, t.config)
}
