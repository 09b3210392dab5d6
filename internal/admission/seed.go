package admission

import (
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/ring"
)

const (
	// attemptsPerSeedPeer bounds the search for reachable peers.
	attemptsPerSeedPeer = 16
	// entriesPerSeedReuse is the number of entries that add one use to each sample of seed peers. With
	// renewals alone, a sample is then in use for a fraction of a second.
	entriesPerSeedReuse = 10_000
)

// seedSample is the latest sample of seed peers.
type seedSample struct {
	contacts      []ring.Contact
	remainingUses int
}

// SampleSeedPeers returns up to count distinct peers that are reachable at their verified address. The
// caller must not modify them. A large registry returns each sample a few times, because drawing one
// costs more than the rest of a renewal.
func (r *Registry) SampleSeedPeers(count int, random *rand.Rand, now time.Duration) []ring.Contact {
	if r.seeds.remainingUses--; r.seeds.remainingUses < 0 || len(r.seeds.contacts) != count {
		r.seeds = seedSample{r.drawSeedPeers(count, random, now), len(r.entries) / entriesPerSeedReuse}
	}
	return r.seeds.contacts
}

func (r *Registry) drawSeedPeers(count int, random *rand.Rand, now time.Duration) (seedPeers []ring.Contact) {
	for attempt := 0; attempt < count*attemptsPerSeedPeer && len(seedPeers) < count; attempt++ {
		entry := r.pickEntry(random)
		if entry == nil || !entry.IsLive(now) || entry.isSilent || !entry.IsDirect() {
			continue
		}
		if entry.Contact.IsTranslated && attempt < count*attemptsPerSeedPeer/2 {
			// Each peer that it helps costs its router a mapping, so others go first.
			continue
		}
		if !slices.ContainsFunc(seedPeers, func(seedPeer ring.Contact) bool { return seedPeer.ID == entry.Contact.ID }) {
			seedPeers = append(seedPeers, *entry.Contact)
		}
	}
	return seedPeers
}
