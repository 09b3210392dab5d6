package overload

import (
	"math"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/ratelimit"
)

const (
	// pauseDuration outlasts the retries of a write, so that all members refuse the same ones.
	pauseDuration = 15 * time.Second
	// overloadDuration is how long one burst of refusals counts as an overload.
	overloadDuration = 3 * time.Second
)

// A source counts once a second towards either rate, so a few hosts cannot reach them. The rate of
// writes is ten times that of a production range.
var (
	overloadRefusalRate = ratelimit.Rate{Interval: time.Second / 20, Burst: 20}
	frequentWriteRate   = ratelimit.Rate{Interval: time.Second / 5, Burst: 10}
)

// writePause stops writes while they are frequent and the peer is overloaded. Many would then reach only
// some members, and stores that differ by thousands of records cannot be handed over before churn takes
// the quorum. A few writes do no such harm, so a flood of reads alone does not stop them.
type writePause struct {
	refusals, writes     sourceRate
	overloadEndAt, endAt time.Duration
}

type sourceRate struct {
	bucket    ratelimit.Bucket
	countedAt [math.MaxUint8 + 1]time.Duration
}

// countEvent reports whether the event exceeds rate.
func (r *sourceRate) countEvent(now time.Duration, source Source, rate ratelimit.Rate) bool {
	if env.IsRecent(r.countedAt[source], now, time.Second) {
		return false
	}
	r.countedAt[source] = now
	return !r.bucket.Take(now, rate)
}

func (p *writePause) countRequest(now time.Duration, source Source, class Class, isRefused bool) {
	if isRefused && p.refusals.countEvent(now, source, overloadRefusalRate) {
		p.overloadEndAt = now + overloadDuration
	}
	if class == ClassWrite && p.writes.countEvent(now, source, frequentWriteRate) && now < p.overloadEndAt {
		p.endAt = now + pauseDuration
	}
}
