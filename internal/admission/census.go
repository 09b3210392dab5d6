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
	// Population is PeerCount with a cap per address, so that a minority of the addresses cannot
	// inflate it with free identities. The ring is sized by it.
	Population int
}

// EntryCount returns the number of entries, abandoned ones included.
func (r *Registry) EntryCount() int { return r.entryCount }

// CountEntries counts the registry in linear time.
func (r *Registry) CountEntries(now time.Duration) RegistryCounts {
	registryCounts := RegistryCounts{EntryCount: r.entryCount, AddressCount: len(r.addresses)}
	peerCounts := make([]int, 0, len(r.addresses))
	for _, a := range r.addresses {
		peerCount := 0
		for _, entry := range a.entries {
			if entry.IsLive(now) {
				registryCounts.LeaseCount++
				if !entry.isSilent {
					peerCount++
				}
			}
		}
		if peerCount > 0 {
			peerCounts = append(peerCounts, peerCount)
		}
	}
	slices.Sort(peerCounts)
	for _, peerCount := range peerCounts {
		registryCounts.PeerCount += peerCount
		registryCounts.Population += min(peerCount, populationCapFactor*peerCounts[len(peerCounts)/2])
	}
	return registryCounts
}

// HasEligiblePeerOutside reports whether a responsive peer past probation is missing from
// entries. It takes time linear in the size of the registry.
func (r *Registry) HasEligiblePeerOutside(entries []*Entry, now time.Duration) bool {
	for _, entry := range r.entriesByID {
		if entry.isEligible(now) && !entry.isSilent && !slices.Contains(entries, entry) {
			return true
		}
	}
	return false
}
