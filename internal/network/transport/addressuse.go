package transport

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
)

const (
	// maxIdleTime is how long a link or an address is remembered without use. It exceeds the timeout of a NAT mapping.
	maxIdleTime = 10 * time.Minute
	// minRetainedCount is the number of links or addresses that stay regardless, which covers the members of a few groups.
	minRetainedCount = 256
	// promotionInterval is the precision of the order in a table that is far from full.
	promotionInterval = 10 * time.Second
)

// needsPromotion reports whether a use moves an entry to the front of its table. A move touches three other entries,
// which are rarely in the processor's cache.
func needsPromotion(promotedAt, now time.Duration, entryCount, capacity int) bool {
	return 2*entryCount >= capacity || !env.IsRecent(promotedAt, now, promotionInterval)
}

// addressUse holds the times of the latest datagrams to and from one address. A link cannot: a process has
// two keys, and nobody else can tell that its ephemeral key belongs to its ID.
type addressUse struct {
	sentAt, receivedAt, promotedAt time.Duration
	// discoveryFailedAt is when the latest discovery of the address timed out, or zero if it was answered.
	discoveryFailedAt time.Duration
	// chosenAt is the time of the latest request to the address that no other peer has directed there.
	chosenAt time.Duration
	// chosenID is the peer that this request has expected there.
	chosenID identity.ID
}

func (s *socketState) openAddressUse(address netip.AddrPort) *addressUse {
	use, found := s.addressUses.Peek(address)
	if found && needsPromotion(use.promotedAt, s.env.Now(), s.addressUses.Len(), min(s.maxLinks, DefaultMaxLinks)) {
		use.promotedAt = s.env.Now()
		s.addressUses.Get(address)
	}
	if !found {
		lru.RemoveIdle(s.addressUses, minRetainedCount, func(oldest *addressUse) bool {
			return s.env.Now()-max(oldest.sentAt, oldest.receivedAt) > maxIdleTime
		})
		use = new(addressUse)
		s.addressUses.Add(address, use)
	}
	return use
}

// GetAddressUse implements rpc.Transport.
func (t *Endpoint) GetAddressUse(address netip.AddrPort) (sentAt, receivedAt time.Duration) {
	if use, found := t.addressUses.Peek(unmapAddress(address)); found {
		return use.sentAt, use.receivedAt
	}
	return 0, 0
}

// IsChosenDestination reports whether the local process has called address by its own choice within maxIdleTime. Anybody
// can make it send to other addresses, with a request or by naming them.
func (t *Endpoint) IsChosenDestination(address netip.AddrPort) bool {
	use, found := t.addressUses.Peek(unmapAddress(address))
	return found && env.IsRecent(use.chosenAt, t.env.Now(), maxIdleTime)
}
