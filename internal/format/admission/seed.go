package admission

import (
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/ring"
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

// SampleSeedPeers returns up to count distinct peers that publish their verified address. The
// caller must not modify them. A large registry returns each sample a few times, because drawing one
// costs more than the rest of a renewal.
func (r *Registry) SampleSeedPeers(count int, random *rand.Rand, now time.Duration) []ring.Contact {
	r.seeds.remainingUses--
	if r.seeds.remainingUses < 0 || len(r.seeds.contacts) != count {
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
		if entry.Contact.IsTranslated && attempt < count*attemptsPerSeedPeer/2 || entry.Contact.IsUnconfirmed && attempt < count*attemptsPerSeedPeer*3/4 {
			// Others go first: each peer that it helps costs its router a mapping, or it cannot relay.
			continue
		}
		if !slices.ContainsFunc(seedPeers, func(seedPeer ring.Contact) bool { return seedPeer.ID == entry.Contact.ID }) {
			seedPeers = append(seedPeers, entry.Contact.ToMember().ToContact())
		}
	}
	return seedPeers
}

// HasUnconfirmedAddress reports whether any entry has an address that is neither declared nor confirmed.
func (r *Registry) HasUnconfirmedAddress() bool {
	return slices.ContainsFunc(r.entries, func(entry *Entry) bool { return entry.Contact.IsUnconfirmed })
}
