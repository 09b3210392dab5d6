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

// MedianTime is what the clocks that members have reported prove about the median of all. The other members could put that
// anywhere in an interval. A majority is at or after its start, and one is at or before its end, so no minority can move it
// past the other clocks.
type MedianTime struct {
	// Time is the end of the interval. So no minority can shorten a lifetime that counts from it.
	time.Time
	// uncertainty is the width of the interval.
	uncertainty time.Duration
}

// ComputeMedianTime sorts times, which are those of at least a majority of config, and returns their median.
func ComputeMedianTime(times []time.Time, config *ring.Config) MedianTime {
	slices.SortFunc(times, time.Time.Compare)
	earliest, latest := times[len(times)-config.Majority()], times[config.Majority()-1]
	return MedianTime{latest, latest.Sub(earliest)}
}

// DecideExpiry is Tally.DecideExpiry for the Unix time expiresAt, which is zero for never. It needs no usable m.
func (m MedianTime) DecideExpiry(expiresAt uint64) Expiry {
	switch expiry := time.Unix(int64(min(expiresAt, record.MaxExpiresAt)), 0); {
	case expiresAt == 0 || m.Before(expiry):
		return ExpiryLive
	case !m.Add(-m.uncertainty).Before(expiry):
		return ExpiryPassed
	}
	return ExpiryUnknown
}

// IsExact reports whether m needs no further clocks.
func (m MedianTime) IsExact() bool { return m.uncertainty <= maxExactUncertainty }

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
