package ring

import (
	"iter"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
)

// listOverlapping returns the ranges that share a key with prefix, those of the latest reset first.
func (l *ResetList) listOverlapping(prefix keyspace.Prefix) iter.Seq[ResetRange] {
	return func(yield func(ResetRange) bool) {
		for _, r := range slices.Backward(l.GetResets()) {
			for _, listed := range r.Ranges {
				if listed.Prefix.Overlaps(prefix) && !yield(listed) {
					return
				}
			}
		}
	}
}

// GetEra returns the highest era that a reset has given to a key of prefix.
func (l *ResetList) GetEra(prefix keyspace.Prefix) (era uint16) {
	for listed := range l.listOverlapping(prefix) {
		era = max(era, listed.Era)
	}
	return era
}

// GetMinEra returns the highest record.Eras.Min that a key of prefix has by its latest reset.
func (l *ResetList) GetMinEra(prefix keyspace.Prefix) (minEra uint16) {
	var later []keyspace.Prefix
	for listed := range l.listOverlapping(prefix) {
		if !prefix.IsCoveredBy(later) && !listed.Prefix.IsCoveredBy(later) {
			minEra = max(minEra, listed.GetEras().Min)
		}
		later = append(later, listed.Prefix)
	}
	return minEra
}

// GetLastDiscardEra returns the era that the latest discard of a key of prefix has begun, even if it is undone, or 0.
func (l *ResetList) GetLastDiscardEra(prefix keyspace.Prefix) (era uint16) {
	for listed := range l.listOverlapping(prefix) {
		era = max(era, listed.GetEras().Min)
	}
	return era
}

// FindMinEraDuring returns GetMinEra as it was at the end of era. An era that no reset has begun is that of an earlier
// release, in which each era was a discard.
func (l *ResetList) FindMinEraDuring(prefix keyspace.Prefix, era uint16) uint16 {
	earlier := &ResetList{Resets: l.GetResets()}
	for earlier.GetEra(prefix) > era {
		earlier.Resets = earlier.Resets[:len(earlier.Resets)-1]
	}
	if earlier.GetEra(prefix) < era {
		return era
	}
	return earlier.GetMinEra(prefix)
}
