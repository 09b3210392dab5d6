package daemon

import (
	"maps"
	"sync"
	"time"
)

// LatencyBounds are the upper bounds of the buckets of a Histogram, in seconds. They include the promised 2 s.
var LatencyBounds = [...]float64{0.01, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10}

// Histogram counts latencies. Each of BucketCounts includes the ones before it.
type Histogram struct {
	Count        uint64
	SumSeconds   float64
	BucketCounts [len(LatencyBounds)]uint64
}

// LookupStats holds one Histogram for each outcome. It is safe for concurrent use, and does not need the event loop.
type LookupStats struct {
	mutex      sync.Mutex
	histograms map[string]Histogram
}

// GetLookupStats returns the statistics of the application's lookups.
func (d *Daemon) GetLookupStats() *LookupStats { return &d.lookupStats }

// AddLookup counts one lookup.
func (s *LookupStats) AddLookup(outcome string, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.histograms == nil {
		s.histograms = map[string]Histogram{}
	}
	histogram := s.histograms[outcome]
	histogram.Count++
	histogram.SumSeconds += latency.Seconds()
	for index, bound := range LatencyBounds {
		if latency.Seconds() <= bound {
			histogram.BucketCounts[index]++
		}
	}
	s.histograms[outcome] = histogram
}

// CopyHistograms returns the histograms by outcome.
func (s *LookupStats) CopyHistograms() map[string]Histogram {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.histograms)
}
