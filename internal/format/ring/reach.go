package ring

import (
	"slices"

	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxMonitors limits the members of a group that receive heartbeats and forward.
	MaxMonitors = 20
	// minMonitors is the number of monitors that can carry the load of a full group, and the number of relays that it keeps.
	minMonitors = 8
	// MaxStandbyRelays limits the relays of a group that are not its monitors.
	MaxStandbyRelays = 12
	// entryRelayCount is the number of relays in the contact of an entry point that is not reachable.
	entryRelayCount = 2

	// relaysTag is a tag in Config.Extensions.
	relaysTag = 20
)

// addressClasses are the members of a configuration by the kind of their address.
type addressClasses struct{ public, translated, unconfirmed, unconfirmedTranslated Slots }

func (c *Config) classifyAddresses() (classes addressClasses) {
	for slot := range c.Members {
		switch member := &c.Members[slot]; {
		case !member.Address.IsValid():
		case member.IsUnconfirmed && member.IsTranslated:
			classes.unconfirmedTranslated = classes.unconfirmedTranslated.With(slot)
		case member.IsUnconfirmed:
			classes.unconfirmed = classes.unconfirmed.With(slot)
		case member.IsTranslated:
			classes.translated = classes.translated.With(slot)
		default:
			classes.public = classes.public.With(slot)
		}
	}
	return classes
}

func (a addressClasses) listFrontends() Slots {
	if a.public.Count() < minMonitors {
		return a.public | a.translated
	}
	return a.public
}

func (a addressClasses) listReachableMonitors() Slots {
	return fillSlots(0, MaxMonitors, a.listFrontends(), a.translated)
}

// fillSlots adds the lowest slots of each class in turn to slots, until that has count.
func fillSlots(slots Slots, count int, classes ...Slots) Slots {
	for _, class := range classes {
		for remaining := class &^ slots; remaining != 0 && slots.Count() < count; remaining &= remaining - 1 {
			slots |= remaining & -remaining
		}
	}
	return slots
}

// Reachable returns the members whose address is declared or confirmed.
func (c *Config) Reachable() Slots {
	classes := c.classifyAddresses()
	return classes.public | classes.translated
}

// Frontends returns the reachable members that clients contact first. Those with a translated
// address would hold a NAT mapping for each client, so they count only if the others are too few.
func (c *Config) Frontends() Slots { return c.classifyAddresses().listFrontends() }

// Monitors returns the first MaxMonitors reachable members, frontends first. Every member sends them
// heartbeats, so they detect failures first and can forward to members behind NAT. A group with fewer
// than minMonitors adds other members, which callers reach through relays, so that no uplink limits it.
func (c *Config) Monitors() Slots {
	classes := c.classifyAddresses()
	return fillSlots(classes.listReachableMonitors(), minMonitors, classes.unconfirmed, classes.unconfirmedTranslated, c.AllSlots())
}

// AppendRelays appends the peers that relay to the members: the reachable monitors, and if those are few, peers outside the group.
func (c *Config) AppendRelays(relays []Member) []Member {
	monitors := c.classifyAddresses().listReachableMonitors()
	for slot := range monitors.All() {
		relays = append(relays, c.Members[slot])
	}
	if monitors.Count() < minMonitors {
		relays = append(relays, c.GetOutsideRelays()...)
	}
	return relays
}

// GetOutsideRelays returns the relays that are no members.
func (c *Config) GetOutsideRelays() (relays []Member) {
	c.Extensions.Get(relaysTag, wire.Func(func(codec *wire.Codec) { wire.Slice(codec, &relays, minMonitors) }))
	return slices.DeleteFunc(relays, func(relay Member) bool { return c.FindSlot(relay.ID) >= 0 })
}

// SetOutsideRelays completes the relays of c, whose members are final. Where candidates offer plenty, half of the previous
// ones stay, so that the previous route still leads to the group. Without candidates, all do.
func (c *Config) SetOutsideRelays(candidates []Contact) {
	var value wire.Value
	if missingCount := minMonitors - c.Reachable().Count(); missingCount > 0 && c.Reachable() != c.AllSlots() {
		relays, previous := c.SelectStandbyRelays(candidates), c.GetOutsideRelays()
		if len(relays) == MaxStandbyRelays {
			newCount := (missingCount + 1) / 2
			relays = slices.Concat(relays[:newCount], previous, relays[newCount:])
		} else if len(candidates) == 0 {
			relays = previous
		}
		var selected []Member
		for _, relay := range relays {
			if len(selected) < missingCount && !slices.ContainsFunc(selected, func(other Member) bool { return other.ID == relay.ID }) {
				selected = append(selected, relay)
			}
		}
		if len(selected) > 0 {
			value = wire.Func(func(codec *wire.Codec) { wire.Slice(codec, &selected, minMonitors) })
		}
	}
	c.Extensions = c.Extensions.With(relaysTag, value)
}

// SelectStandbyRelays returns up to MaxStandbyRelays reachable peers outside c: the first such candidates, and then the
// relays of candidates. The order of a candidate list is random, so a fast link gives a colluder no advantage.
func (c *Config) SelectStandbyRelays(candidates []Contact) (relays []Member) {
	add := func(peers []Contact) {
		for _, peer := range peers {
			isSelected := func(relay Member) bool { return relay.ID == peer.ID }
			if len(relays) < MaxStandbyRelays && peer.IsReachable() && c.FindSlot(peer.ID) < 0 && !slices.ContainsFunc(relays, isSelected) {
				relays = append(relays, peer.ToMember())
			}
		}
	}
	add(candidates)
	for _, candidate := range candidates {
		add(candidate.Relays)
	}
	return relays
}

// Contact returns the contact of a slot when c was decided. Hints.Contact adds later changes.
func (c *Config) Contact(slot int) Contact {
	var buffer [MaxMonitors]Member
	contact := c.Members[slot].ToContact()
	contact.Relays = AppendMemberRelays(nil, c.AppendRelays(buffer[:0]), c.Members[slot], slot)
	return contact
}

// AppendMemberRelays appends up to MaxRelays of available for member, which holds slot.
func AppendMemberRelays(relays []Contact, available []Member, member Member, slot int) []Contact {
	count := min(len(available), MaxRelays)
	relays = slices.Grow(relays, count)
	for index := 0; index < len(available) && count > 0; index++ {
		if relay := available[(slot+index)%len(available)]; relay.ID != member.ID {
			relays = append(relays, relay.ToContact())
			count--
		}
	}
	return relays
}

// ToEntryPoint shortens the contact of a monitor for a referral or a directory.
func (p Contact) ToEntryPoint() Contact {
	if p.IsReachable() {
		p.Relays = nil
	}
	p.Relays = p.Relays[:min(len(p.Relays), entryRelayCount)]
	return p
}
