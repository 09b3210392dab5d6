package transport

import (
	"net/netip"
	"time"
)

// addressUse holds the times of the latest datagrams to and from one address. A link cannot: a process has
// two keys, and nobody else can tell that its ephemeral key belongs to its ID.
type addressUse struct{ sentAt, receivedAt time.Duration }

func (s *socketState) openAddressUse(address netip.AddrPort) *addressUse {
	use, found := s.addressUses.Get(address)
	if !found {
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
