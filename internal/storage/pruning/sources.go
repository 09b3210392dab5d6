package pruning

import (
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// maxSourceConfigs limits the configurations whose claims a Pruner remembers.
const maxSourceConfigs = 16

// sourceClaims holds the latest expiry time of the pruned records that each member of a configuration has
// supplied. With each, that member claims that the time has passed.
type sourceClaims [ring.MaxGroupSize]uint64

func (c *sourceClaims) countPassed(expiresAt uint64) (count int) {
	for _, claimed := range c {
		if claimed >= expiresAt {
			count++
		}
	}
	return count
}

// MayBePruned reports whether to accept a record of key that expires at expiresAt without its value, from
// slot in sources. A transfer retries a refused record, so the answer is false while a measurement is running.
//
// The network time decides, but must not block a transfer for ever. If a majority of the sources has erased
// such values, their clocks were once fast, and the value is lost. If the measurement fails, the group may need
// this transfer for its quorum, so one honest source or the local wall clock suffices.
func (p *Pruner) MayBePruned(key keyspace.Key, expiresAt uint64, sources *ring.Config, slot int) bool {
	e := p.options.Env
	p.measureIfDue(key)
	if p.HasPassed(expiresAt) {
		return true
	}
	claims, _ := p.claims.Get(sources.Ref)
	claims[slot] = max(claims[slot], expiresAt)
	p.claims.Add(sources.Ref, claims)
	if !env.IsRecent(p.failedAt, e.Now(), failureMemory) {
		return claims.countPassed(expiresAt) >= sources.Majority()
	}
	now := e.WallTime()
	if !p.networkTime.IsZero() {
		now = now.Add(p.networkTime.Sub(p.localTime))
	}
	return int64(expiresAt) <= now.Unix() || claims.countPassed(expiresAt) > sources.FaultLimit()
}
