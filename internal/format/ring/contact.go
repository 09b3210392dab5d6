package ring

import (
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxRelays is the number of relays in an encoded Contact. Colluders are a sixth of the reachable peers, so all
	// four collude for 0.08% of the peers, provided that they are not chosen by speed.
	MaxRelays = 4
	// MaxLocation is the highest Endpoint.Location.
	MaxLocation = 0xff >> locationShift
)

// The bits of the optional byte that follows an encoded address.
const (
	translatedBit = 1 << iota
	unconfirmedBit
	relaysBit
	locationShift = iota
)

// Endpoint is the address that a peer publishes, and what it says about it. Without an address, all fields are zero.
type Endpoint struct {
	// Address is zero if the peer knows that it accepts no unsolicited datagrams.
	Address netip.AddrPort
	// IsTranslated is set if Address is on no interface of the peer. Its router holds a mapping for each remote peer.
	IsTranslated bool
	// IsUnconfirmed is set if Address was neither declared nor confirmed by dial-backs. Callers try it beside a relay.
	IsUnconfirmed bool
	// Location is a coarse position in the Internet, up to MaxLocation, or zero if it is unknown.
	Location uint8
}

// IsReachable reports whether the address is declared or confirmed. Only such a peer is chosen as a relay.
func (e Endpoint) IsReachable() bool { return e.Address.IsValid() && !e.IsUnconfirmed }

// Code implements wire.Value.
func (e *Endpoint) Code(c *wire.Codec) {
	hasRelays := e.codeWithRelaysBit(c, false)
	c.Require(!hasRelays, "unexpected relays after an address")
}

func (e *Endpoint) codeWithRelaysBit(c *wire.Codec, hasRelays bool) bool {
	flags := e.Location << locationShift
	for index, isSet := range [...]bool{e.IsTranslated, e.IsUnconfirmed, hasRelays} {
		if isSet {
			flags |= 1 << index
		}
	}
	c.FlaggedAddress(&e.Address, &flags)
	if c.IsDecoding() {
		e.IsTranslated, e.IsUnconfirmed, e.Location = flags&translatedBit != 0, flags&unconfirmedBit != 0, flags>>locationShift
	}
	return flags&relaysBit != 0
}

// Member is the holder of a slot, or a relay. Its other fields are those of Endpoint.
type Member struct {
	ID                          identity.ID
	Address                     netip.AddrPort
	IsTranslated, IsUnconfirmed bool
	Location                    uint8
}

// NewMember returns the peer id at endpoint.
func NewMember(id identity.ID, endpoint Endpoint) Member {
	return Member{id, endpoint.Address, endpoint.IsTranslated, endpoint.IsUnconfirmed, endpoint.Location}
}

// Endpoint returns m without its ID.
func (m Member) Endpoint() Endpoint {
	return Endpoint{m.Address, m.IsTranslated, m.IsUnconfirmed, m.Location}
}

// IsReachable is Endpoint.IsReachable.
func (m Member) IsReachable() bool { return m.Endpoint().IsReachable() }

// ToContact returns m without relays.
func (m Member) ToContact() Contact {
	return Contact{m.ID, m.Address, m.IsTranslated, m.IsUnconfirmed, m.Location, nil}
}

// Code implements wire.Value.
func (m *Member) Code(c *wire.Codec) {
	endpoint := m.Endpoint()
	m.ID.Code(c)
	endpoint.Code(c)
	if c.IsDecoding() {
		*m = NewMember(m.ID, endpoint)
	}
}

// Contact is a Member with relays. The transport authenticates by key, so a wrong address costs only time.
type Contact struct {
	ID                          identity.ID
	Address                     netip.AddrPort
	IsTranslated, IsUnconfirmed bool
	Location                    uint8
	// Relays are reachable peers to which this peer keeps a path open. They have no relays. One with the ID of
	// this peer is a further address of it.
	Relays []Contact
}

// Equal reports whether p and other have the same addresses and relays.
func (p Contact) Equal(other Contact) bool {
	return p.ToMember() == other.ToMember() && slices.EqualFunc(p.Relays, other.Relays, Contact.Equal)
}

// IsReachable is Endpoint.IsReachable.
func (p Contact) IsReachable() bool { return p.ToMember().IsReachable() }

// ToMember returns p without relays.
func (p Contact) ToMember() Member {
	return Member{p.ID, p.Address, p.IsTranslated, p.IsUnconfirmed, p.Location}
}

// Code implements wire.Value.
func (p *Contact) Code(c *wire.Codec) {
	endpoint := p.ToMember().Endpoint()
	p.ID.Code(c)
	hasRelays := endpoint.codeWithRelaysBit(c, len(p.Relays) > 0)
	if c.IsDecoding() {
		*p = NewMember(p.ID, endpoint).ToContact()
	}
	if !hasRelays && p.Address.IsValid() {
		return
	}
	wire.SliceFunc(c, &p.Relays, MaxRelays, func(c *wire.Codec, relay *Contact) {
		member := relay.ToMember()
		member.Code(c)
		if c.IsDecoding() {
			*relay = member.ToContact()
		}
	})
	c.Require(len(p.Relays) > 0 || !p.Address.IsValid(), "empty relays after an address")
}
