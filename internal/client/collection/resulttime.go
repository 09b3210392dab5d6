package collection

import (
	"slices"
	"time"
)

const (
	// resultTimeSampleCount claims come from several groups, so their median is that of an honest entry. It needs minResultTimeSamples.
	resultTimeSampleCount, minResultTimeSamples = 15, 5
	// assumedResultTime applies before that. It covers the hold of a busy group and its round.
	assumedResultTime = 900 * time.Millisecond
)

// resultTimes holds the latest message.ReadAck.ResultMillis of the entries of all reads.
type resultTimes []time.Duration

func (r *resultTimes) add(claimed time.Duration) {
	*r = append((*r)[max(len(*r)+1-resultTimeSampleCount, 0):], claimed)
}

// estimate returns the time that a result takes, from what the entries of one read have claimed. A single faulty entry is the
// median of one or two claims, so the usual time then decides.
func (r resultTimes) estimate(claimed []time.Duration) time.Duration {
	usual := assumedResultTime
	if len(r) >= minResultTimeSamples {
		usual = findMedian(r)
	}
	switch len(claimed) {
	case 1:
		return min(claimed[0], usual+usual/4)
	case 2:
		return findMedian(append(claimed, usual))
	}
	return findMedian(claimed)
}

func findMedian(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}
