package admission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxSampleAttempts is the number of rejections after which a Draw enumerates the registry.
	maxSampleAttempts = 256
)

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

// Draw samples a Registry without replacement.
type Draw struct {
	registry *Registry
	random   *rand.Rand
	drawn    map[*Entry]bool
	// remaining holds the rest of the registry in random order, once isEnumerated is set.
	remaining    []*Entry
	isEnumerated bool
}

// NewDraw starts a draw.
func (r *Registry) NewDraw(random *rand.Rand) *Draw {
	return &Draw{registry: r, random: random, drawn: map[*Entry]bool{}}
}

// Take returns count eligible entries that the draw has not returned before, or all that are left.
func (d *Draw) Take(count int, now time.Duration) (entries []*Entry) {
	for len(entries) < count {
		entry := d.takeNext(now)
		if entry == nil {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}

func (d *Draw) takeNext(now time.Duration) *Entry {
	for attempt := 0; attempt < maxSampleAttempts && !d.isEnumerated; attempt++ {
		entry := d.registry.Sample(d.random, now)
		if entry == nil {
			break
		}
		if !d.drawn[entry] {
			d.drawn[entry] = true
			return entry
		}
	}
	if !d.isEnumerated {
		d.enumerateRemaining(now)
	}
	if len(d.remaining) == 0 {
		return nil
	}
	entry := d.remaining[0]
	d.remaining = d.remaining[1:]
	return entry
}

// enumerateRemaining sorts the entries not yet drawn by exponential variates whose rates are
// their weights. That order has the same distribution as repeated sampling.
func (d *Draw) enumerateRemaining(now time.Duration) {
	ranks := map[*Entry]float64{}
	for _, a := range d.registry.addresses {
		for _, entry := range a.entries {
			if entry.isEligible(now) && !d.drawn[entry] {
				ranks[entry] = d.random.ExpFloat64() * float64(len(a.entries)) / a.computeWeight()
				d.remaining = append(d.remaining, entry)
			}
		}
	}
	slices.SortFunc(d.remaining, func(a, b *Entry) int { return cmp.Compare(ranks[a], ranks[b]) })
	d.isEnumerated = true
}
