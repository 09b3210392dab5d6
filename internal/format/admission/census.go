package admission

import (
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// populationCapFactor limits the peers of one address in RegistryCounts.Population, as a multiple of
// the median over all addresses.
const populationCapFactor = 2

// RegistryCounts counts a Registry.
type RegistryCounts struct {
	// EntryCount includes abandoned entries, and AddressCount their addresses.
	EntryCount, AddressCount int
	PeerCounts
	// Builds divides PeerCount.
	Builds []BuildCount
	// Shards divides PeerCounts. It is sorted, and omits the shards without a lease.
	Shards []ShardCounts
}

// PeerCounts counts the peers of one or more shards.
type PeerCounts struct {
	// LeaseCount is the number of peers that hold a lease.
	LeaseCount int
	// PeerCount is the number of those that have not failed a challenge since their last renewal, and EligibleCount
	// the number of these that are past their probation.
	PeerCount, EligibleCount int
	// Population is PeerCount with caps per address and block, so that free identities and
	// IPv6 prefixes cannot inflate it. The ring is sized by it.
	Population int
	// Weight is the sampling weight of the leases.
	Weight float64
}

// Add adds other to c.
func (c *PeerCounts) Add(other PeerCounts) {
	c.LeaseCount += other.LeaseCount
	c.PeerCount += other.PeerCount
	c.EligibleCount += other.EligibleCount
	c.Population += other.Population
	c.Weight += other.Weight
}

// EntryCount returns the number of entries, abandoned ones included.
func (r *Registry) EntryCount() int { return len(r.entries) }

// CountEntries counts the registry in linear time.
func (r *Registry) CountEntries(now time.Duration) RegistryCounts {
	registryCounts := RegistryCounts{EntryCount: len(r.entries), AddressCount: len(r.addresses)}
	peerCounts := make([]int, 0, len(r.addresses))
	type class struct {
		shard     ring.Shard
		peerCount int
	}
	// shares holds the number of addresses in each class, reduced for blocks over their cap.
	shares := map[class]float64{}
	buildCounts := map[buildHandle]int{}
	shards := map[ring.Shard]*PeerCounts{}
	for _, a := range r.addresses {
		counts := a.countPeers(now, buildCounts)
		if counts.LeaseCount == 0 {
			continue
		}
		if shards[a.shard] == nil {
			shards[a.shard] = new(PeerCounts)
		}
		shards[a.shard].Add(counts)
		if counts.PeerCount > 0 {
			peerCounts = append(peerCounts, counts.PeerCount)
			shares[class{a.shard, counts.PeerCount}] += a.computePopulationShare()
		}
	}
	registryCounts.Builds = listBuilds(buildCounts)
	slices.Sort(peerCounts)
	for c, share := range shares {
		shards[c.shard].Population += int(share * float64(min(c.peerCount, populationCapFactor*peerCounts[len(peerCounts)/2])))
	}
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		registryCounts.Add(*shards[shard])
		registryCounts.Shards = append(registryCounts.Shards, ShardCounts{shard, *shards[shard]})
	}
	return registryCounts
}

// countPeers leaves Population zero, and adds the responsive peers to buildCounts.
func (a *address) countPeers(now time.Duration, buildCounts map[buildHandle]int) (counts PeerCounts) {
	for _, entry := range a.entries {
		if !entry.IsLive(now) {
			continue
		}
		counts.LeaseCount++
		if entry.isSilent {
			continue
		}
		counts.PeerCount++
		buildCounts[entry.build]++
		if entry.isEligible(now) {
			counts.EligibleCount++
		}
	}
	counts.Weight = a.computeWeight() * float64(counts.LeaseCount) / float64(len(a.entries))
	return counts
}

func (a *address) computePopulationShare() float64 {
	if a.block == nil {
		return 1
	}
	return min(1, maxBlockAddresses/float64(a.block.addressCount))
}

// GetStanding reports whether id counts in PeerCounts.PeerCount, and whether it counts in PeerCounts.EligibleCount.
func (r *Registry) GetStanding(id identity.ID, now time.Duration) (isResponsive, isEligible bool) {
	entry := r.entriesByID[id]
	isResponsive = entry != nil && entry.IsLive(now) && !entry.isSilent
	return isResponsive, isResponsive && entry.isEligible(now)
}
