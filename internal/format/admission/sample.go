package admission

import (
	"math/rand/v2"
	"time"
)

// maxSampleAttempts is the number of rejections after which Sample gives up.
const maxSampleAttempts = 256

func (e *Entry) isEligible(now time.Duration) bool { return e.IsLive(now) && now >= e.eligibleAt }

// pickEntry picks an address by its weight, then one of its entries uniformly, or returns nil.
// A caller that rejects the entry starts again from the address. So the entries of one address
// share one weight, and an unusable entry wastes its part of it.
func (r *Registry) pickEntry(random *rand.Rand) *Entry {
	if len(r.addresses) == 0 {
		return nil
	}
	a := r.addresses[random.IntN(len(r.addresses))]
	if weight := a.computeWeight(); weight < 1 && random.Float64() >= weight {
		return nil
	}
	return a.entries[random.IntN(len(a.entries))]
}

// Sample returns a random eligible entry in expected constant time. Uptime and reachability have
// no influence on it. It returns nil if nearly all of the weight is ineligible.
func (r *Registry) Sample(random *rand.Rand, now time.Duration) *Entry {
	for range maxSampleAttempts {
		if entry := r.pickEntry(random); entry != nil && entry.isEligible(now) {
			return entry
		}
	}
	return nil
}

// IsDirect reports whether the peer publishes its verified address.
func (e *Entry) IsDirect() bool { return IsSameAddress(e.Contact.Address.Addr(), e.Source.Addr()) }
