package link

import (
	"math"
	"math/rand/v2"
	"time"
)

// Topology assigns regions to hosts and round-trip times to pairs of hosts. Both are functions of
// the seed, so every process computes the same values without a table.
type Topology struct {
	seed         uint64
	regionShares []float64
	// localShare is the fraction of pairs whose hosts are in one region.
	localShare float64
	getRTT     func(probability float64) time.Duration
}

// NewTopology returns the topology for seed. regionShares sum to 1, and nil means one region.
// getRTT is the quantile function of the round-trip time over all pairs.
func NewTopology(seed uint64, regionShares []float64, getRTT func(probability float64) time.Duration) *Topology {
	if len(regionShares) == 0 {
		regionShares = []float64{1}
	}
	topology := &Topology{seed: seed, regionShares: regionShares, getRTT: getRTT}
	for _, share := range regionShares {
		topology.localShare += share * share
	}
	return topology
}

// Region returns the index of the region of host.
func (t *Topology) Region(host int) int {
	remainder := t.drawUniform(host, host)
	for region, share := range t.regionShares {
		remainder -= share
		if remainder < 0 {
			return region
		}
	}
	return len(t.regionShares) - 1
}

// RTT returns the symmetric round-trip time between two hosts, without jitter and queueing. Pairs
// within a region take the lowest quantiles, so all pairs together follow the given distribution.
func (t *Topology) RTT(first, second int) time.Duration {
	uniform := t.drawUniform(min(first, second), max(first, second))
	if t.Region(first) == t.Region(second) {
		return t.getRTT(uniform * t.localShare)
	}
	return t.getRTT(t.localShare + uniform*(1-t.localShare))
}

// drawUniform maps the seed and two hosts to a number in [0, 1).
func (t *Topology) drawUniform(first, second int) float64 {
	var generator rand.PCG
	generator.Seed(t.seed, uint64(first)<<32|uint64(second))
	// The first output of generators with adjacent seeds is correlated; the second is not.
	generator.Uint64()
	return math.Ldexp(float64(generator.Uint64()>>11), -53)
}
