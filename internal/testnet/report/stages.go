package report

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// stageBucketWidth is the resolution with which traced lookups are ranked by latency.
const stageBucketWidth = 10 * time.Millisecond

// Stages splits the time that a traced lookup spent in its client.
type Stages struct {
	// BeforeQuery covers the client's read window and its search for an entry point.
	BeforeQuery time.Duration
	// FirstAttempt lasts from the first query to the result or the first overdue reply, and Retries from there.
	FirstAttempt, Retries time.Duration
}

// StageMeans describes some of the traced lookups. The four times add up to their mean latency.
type StageMeans struct {
	Count int `json:"count"`
	// Outside is the time until the client's process ran the request, and the runner read the reply.
	Outside      Number `json:"outside_client_ms"`
	BeforeQuery  Number `json:"before_query_ms"`
	FirstAttempt Number `json:"first_attempt_ms"`
	Retries      Number `json:"retries_ms"`
	RetryShare   Number `json:"retry_share"`
	FailedShare  Number `json:"failed_share"`
	LoginShare   Number `json:"login_share"`
	HardNATShare Number `json:"hard_nat_share"`
}

// addScaled adds the fields of other, multiplied by factor.
func (m *StageMeans) addScaled(other *StageMeans, factor Number) {
	m.Count += other.Count
	m.Outside += other.Outside * factor
	m.BeforeQuery += other.BeforeQuery * factor
	m.FirstAttempt += other.FirstAttempt * factor
	m.Retries += other.Retries * factor
	m.RetryShare += other.RetryShare * factor
	m.FailedShare += other.FailedShare * factor
	m.LoginShare += other.LoginShare * factor
	m.HardNATShare += other.HardNATShare * factor
}

func (m StageMeans) String() string {
	return fmt.Sprintf("%.0f ms outside the client, %.0f before the query, %.0f in the first attempt, %.0f in retries; %.0f%% are logins",
		m.Outside, m.BeforeQuery, m.FirstAttempt, m.Retries, 100*m.LoginShare)
}

// LookupStages compares typical lookups, from p40 to p60, with the slowest 1%.
type LookupStages struct {
	Typical StageMeans `json:"typical"`
	Slowest StageMeans `json:"slowest"`
}

// stageSums holds sums in place of means, by latency bucket.
type stageSums map[time.Duration]StageMeans

func (s stageSums) add(o *Operation) {
	if o.Stages == nil {
		return
	}
	toMilliseconds := func(d time.Duration) Number { return Number(d) / Number(time.Millisecond) }
	indicators := map[bool]Number{true: 1}
	s.merge(stageSums{o.Latency.Truncate(stageBucketWidth): {
		Count:        1,
		Outside:      toMilliseconds(o.Latency - o.Stages.BeforeQuery - o.Stages.FirstAttempt - o.Stages.Retries),
		BeforeQuery:  toMilliseconds(o.Stages.BeforeQuery),
		FirstAttempt: toMilliseconds(o.Stages.FirstAttempt),
		Retries:      toMilliseconds(o.Stages.Retries),
		RetryShare:   indicators[o.Stages.Retries > 0],
		FailedShare:  indicators[!o.Succeeded],
		LoginShare:   indicators[o.Tags.Has(TagLogin)],
		HardNATShare: indicators[o.Tags.Has(TagHardNAT)],
	}})
}

func (s stageSums) merge(other stageSums) {
	for bucket, added := range other {
		sums := s[bucket]
		sums.addScaled(&added, 1)
		s[bucket] = sums
	}
}

// summarize returns nil without samples.
func (s stageSums) summarize() *LookupStages {
	if len(s) == 0 {
		return nil
	}
	return &LookupStages{Typical: s.computeMeans(40, 60), Slowest: s.computeMeans(99, 100)}
}

// computeMeans covers each bucket that has a rank between the two percentiles.
func (s stageSums) computeMeans(fromPercent, toPercent int) (means StageMeans) {
	totalCount, rank := 0, 0
	for _, sums := range s {
		totalCount += sums.Count
	}
	var selected StageMeans
	for _, bucket := range slices.Sorted(maps.Keys(s)) {
		sums := s[bucket]
		if 100*rank < toPercent*totalCount && 100*(rank+sums.Count) > fromPercent*totalCount {
			selected.addScaled(&sums, 1)
		}
		rank += sums.Count
	}
	means.addScaled(&selected, 1/Number(selected.Count))
	return means
}
