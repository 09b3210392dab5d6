package admission

import (
	"slices"
	"time"
)

// populationCapFactor limits the peers of one address in RegistryCounts.Population, as a multiple of
// the median over all addresses.
const populationCapFactor = 2

// RegistryCounts counts a Registry.
type RegistryCounts struct {
	// EntryCount includes abandoned entries, and AddressCount their addresses.
	EntryCount, AddressCount int
	// LeaseCount is the number of peers that hold a lease.
	LeaseCount int
	// PeerCount is the number of those that have not failed a challenge since their last renewal.
	PeerCount int
	// Population is PeerCount with caps per address and block, so that free identities and
	// IPv6 prefixes cannot inflate it. The ring is sized by it.
	Population int
	// Builds divides PeerCount.
	Builds []BuildCount
}

// EntryCount returns the number of entries, abandoned ones included.
func (r *Registry) EntryCount() int { return len(r.entries) }

// CountEntries counts the registry in linear time.
func (r *Registry) CountEntries(now time.Duration) RegistryCounts {
	registryCounts := RegistryCounts{EntryCount: len(r.entries), AddressCount: len(r.addresses)}
	peerCounts := make([]int, 0, len(r.addresses))
	// shares holds the number of addresses by their peer count, reduced for blocks over their cap.
	shares := map[int]float64{}
	buildCounts := map[buildHandle]int{}
	for _, a := range r.addresses {
		peerCount := 0
		for _, entry := range a.entries {
			if entry.IsLive(now) {
				registryCounts.LeaseCount++
				if !entry.isSilent {
					peerCount++
					buildCounts[entry.build]++
				}
			}
		}
		if peerCount > 0 {
			peerCounts = append(peerCounts, peerCount)
			registryCounts.PeerCount += peerCount
			shares[peerCount] += a.computePopulationShare()
		}
	}
	registryCounts.Builds = listBuilds(buildCounts)
	slices.Sort(peerCounts)
	for peerCount, share := range shares {
		registryCounts.Population += int(share * float64(min(peerCount, populationCapFactor*peerCounts[len(peerCounts)/2])))
	}
	return registryCounts
}

func (a *address) computePopulationShare() float64 {
	if a.block == nil {
		return 1
	}
	return min(1, maxBlockAddresses/float64(a.block.addressCount))
}

// CompareSample returns the number of responsive peers in sample, and of those past probation that
// are missing from it. It takes time linear in the size of the registry.
func (r *Registry) CompareSample(sample []*Entry, now time.Duration) (sampledCount, missingCount int) {
	for _, entry := range r.entries {
		switch {
		case !entry.IsLive(now) || entry.isSilent:
		case slices.Contains(sample, entry):
			sampledCount++
		case entry.isEligible(now):
			missingCount++
		}
	}
	return sampledCount, missingCount
}
