package admission

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// A sample is a race. Each entry arrives after an exponential time whose rate is its weight, and
// the earliest arrivals of all registries are a weighted sample of their union. No registry needs to know the
// weight of another, so an outdated or inflated count changes the size of a sample but never its composition.

// weightScale is the unit of an encoded weight.
const weightScale = 1 << 20

// ShardCounts counts the peers of one shard.
type ShardCounts struct {
	Shard ring.Shard
	PeerCounts
}

// Code implements wire.Value.
func (s *ShardCounts) Code(c *wire.Codec) {
	wire.Uint(c, &s.Shard)
	for _, count := range []*int{&s.LeaseCount, &s.PeerCount, &s.EligibleCount, &s.Population} {
		value := uint32(*count)
		wire.Uint(c, &value)
		c.Require(value <= MaxEntries, "too many peers in a shard")
		if c.IsDecoding() {
			*count = int(value)
		}
	}
	weight := uint64(math.Ceil(s.Weight * weightScale))
	wire.Uint(c, &weight)
	if c.IsDecoding() {
		s.Weight = float64(weight) / weightScale
	}
}

// SetShards assigns each present and future address to the result of selectShard for its GetShardKey.
func (r *Registry) SetShards(selectShard func(key uint64) ring.Shard) {
	r.selectShard = selectShard
	for _, a := range r.addresses {
		a.shard = selectShard(GetShardKey(a.entries[0].Source.Addr()))
	}
}

// Arrival is an entry with its time in a race.
type Arrival struct {
	*Entry
	Time float64
}

// DrawArrivals returns the eligible entries of shards that arrive before horizon, which may be infinite, in their order.
func (r *Registry) DrawArrivals(shards []ring.Shard, horizon float64, random *rand.Rand, now time.Duration) (arrivals []Arrival) {
	isUsable := func(entry *Entry) bool { return entry.isEligible(now) && slices.Contains(shards, entry.address.shard) }
	attemptRate := float64(len(r.addresses))
	if horizon*attemptRate < float64(len(r.entries)) {
		isDrawn := map[*Entry]bool{}
		for at := random.ExpFloat64() / attemptRate; at < horizon; at += random.ExpFloat64() / attemptRate {
			if entry := r.pickEntry(random); entry != nil && isUsable(entry) && !isDrawn[entry] {
				isDrawn[entry], arrivals = true, append(arrivals, Arrival{entry, at})
			}
		}
		return arrivals
	}
	for _, entry := range r.entries {
		if at := random.ExpFloat64() / entry.computeWeight(); at < horizon && isUsable(entry) {
			arrivals = append(arrivals, Arrival{entry, at})
		}
	}
	slices.SortFunc(arrivals, func(a, b Arrival) int { return cmp.Compare(a.Time, b.Time) })
	return arrivals
}

// LimitArrivals keeps the first maxCount arrivals of each public address.
func LimitArrivals(arrivals []Arrival, maxCount int) []Arrival {
	counts := map[Source]int{}
	return slices.DeleteFunc(arrivals, func(arrival Arrival) bool {
		counts[arrival.GetSource()]++
		return arrival.GetSource() != 0 && counts[arrival.GetSource()] > maxCount
	})
}
