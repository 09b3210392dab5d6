package ring

import (
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/wire"
)

// Move is the current endpoint of a member, which differs from that in its configuration.
type Move struct {
	Slot uint8
	Endpoint
}

// Code implements wire.Value.
func (m *Move) Code(c *wire.Codec) {
	wire.Uint(c, &m.Slot)
	m.Endpoint.Code(c)
}

// Hints are the changes of a group's contacts since its configuration was decided. They travel unsigned beside the
// proof, so they only add paths: a false one costs a datagram, and cannot hide a member. They are immutable once shared.
type Hints struct {
	Moves []Move
	// Relays have taken over from those of the configuration.
	Relays []Member
}

// IsEmpty reports whether h changes no contact.
func (h Hints) IsEmpty() bool { return len(h.Moves)+len(h.Relays) == 0 }

// Contact returns the contact of a slot of config, with the paths that h adds.
func (h Hints) Contact(config *Config, slot int) Contact {
	contact := config.Contact(slot)
	for _, move := range h.Moves {
		if int(move.Slot) != slot || !contact.Address.IsValid() && !move.Address.IsValid() {
			continue
		}
		contact.IsUnconfirmed = true
		if move.Address.IsValid() && move.Address != contact.Address {
			contact.Relays = slices.Insert(contact.Relays, 0, NewMember(contact.ID, move.Endpoint).ToContact())
		}
		break
	}
	contact.Relays = AppendMemberRelays(contact.Relays, h.Relays, contact.ToMember(), slot)
	return contact
}

// Filter returns h without the addresses that isAllowed rejects.
func (h Hints) Filter(isAllowed func(netip.Addr) bool) Hints {
	return Hints{
		slices.DeleteFunc(slices.Clone(h.Moves), func(move Move) bool { return move.Address.IsValid() && !isAllowed(move.Address.Addr()) }),
		slices.DeleteFunc(slices.Clone(h.Relays), func(relay Member) bool { return !isAllowed(relay.Address.Addr()) }),
	}
}

// Code implements wire.Value.
func (h *Hints) Code(c *wire.Codec) {
	wire.Slice(c, &h.Moves, MaxGroupSize)
	wire.Slice(c, &h.Relays, MaxMonitors+MaxStandbyRelays)
}
