package pollen

import (
	"context"
	"errors"
	"time"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/host/daemon"
)

const outcomeCancelled = "cancelled"

var lookupOutcomes = []string{"ok", "not_found", "deleted", "revoked", "expired", "signer_revoked", "unavailable", outcomeCancelled}

// Histogram counts lookups by latency, from the call to its return.
type Histogram struct {
	Count      uint64   `json:"count"`
	SumSeconds float64  `json:"sum_seconds"`
	Buckets    []Bucket `json:"buckets"`
}

// Bucket is the number of lookups that took at most MaxSeconds. One bucket ends at exactly 2 s.
type Bucket struct {
	MaxSeconds float64 `json:"max_seconds"`
	Count      uint64  `json:"count"`
}

// measureRead is read for a lookup that counts in Status.Lookups.
func (c *Client) measureRead(ctx context.Context, key keyspace.Key, options lookup.GetOptions) (*Record, error) {
	startedAt := time.Now()
	found, err := c.read(ctx, key, options)
	outcome := Result{Err: err}.Outcome()
	if errors.Is(err, context.Canceled) {
		outcome = outcomeCancelled
	}
	c.getDaemon().GetLookupStats().AddLookup(outcome, time.Since(startedAt))
	return found, err
}

func describeLookups(histograms map[string]daemon.Histogram) map[string]Histogram {
	lookups := map[string]Histogram{}
	for _, outcome := range lookupOutcomes {
		local := histograms[outcome]
		histogram := Histogram{Count: local.Count, SumSeconds: local.SumSeconds}
		for index, count := range local.BucketCounts {
			histogram.Buckets = append(histogram.Buckets, Bucket{daemon.LatencyBounds[index], count})
		}
		lookups[outcome] = histogram
	}
	return lookups
}
