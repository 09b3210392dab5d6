package ring

import "net/netip"

// ListMoved returns the members for which findAddress returns another valid address, with that address.
func (c *Config) ListMoved(findAddress func(slot int) netip.AddrPort) (moved []Member) {
	for slot, member := range c.Members {
		if address := findAddress(slot); address.IsValid() && address != member.Address {
			moved = append(moved, Member{ID: member.ID, Address: address})
		}
	}
	return moved
}
