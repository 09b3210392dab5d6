package transport

import (
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// restrictContact returns contact without the addresses that Options.IsAddressAllowed refuses. Its peer has chosen them.
func (s *socketState) restrictContact(contact ring.Contact) ring.Contact {
	if s.isAddressAllowed == nil {
		return contact
	}
	isRefused := func(c ring.Contact) bool { return c.Address.IsValid() && !s.isAddressAllowed(c.Address.Addr()) }
	if isRefused(contact) {
		contact.Address = netip.AddrPort{}
	}
	if slices.ContainsFunc(contact.Relays, isRefused) {
		contact.Relays = slices.DeleteFunc(slices.Clone(contact.Relays), isRefused)
	}
	return contact
}
