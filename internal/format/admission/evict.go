package admission

import (
	"math/rand/v2"
	"net/netip"
)

// evictionSampleSize is the number of random entries among which a full registry evicts one.
const evictionSampleSize = 32

// selectEviction returns the entry that must be removed before ip can have another one, or nil.
// Refusing the newcomer would let whoever comes first exclude everyone else. Free identities have
// almost no sampling weight each, so a flood evicts its own entries.
func (r *Registry) selectEviction(ip netip.Addr, random *rand.Rand) (evicted *Entry) {
	if r.countAddressEntries(ip) >= MaxAddressEntries {
		return r.addressesByPrefix[getAddressPrefix(ip)].entries[random.IntN(MaxAddressEntries)]
	}
	if len(r.entries) < r.capacity {
		return nil
	}
	for range evictionSampleSize {
		if entry := r.entries[random.IntN(len(r.entries))]; evicted == nil || entry.computeWeight() < evicted.computeWeight() {
			evicted = entry
		}
	}
	return evicted
}

func (e *Entry) computeWeight() float64 {
	return e.address.computeWeight() / float64(len(e.address.entries))
}
