package ring

import (
	"net/netip"
	"slices"
)

// sharedAddressSpace holds the addresses behind carrier-grade NAT (RFC 6598).
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// IsPublicAddress reports whether address is routed on the Internet.
func IsPublicAddress(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address)
}

// IsPublic reports whether anyone may be able to join. That includes a supervisor whose name has not resolved.
func (n *Network) IsPublic() bool {
	return n.HasPublicHost() || slices.ContainsFunc(n.ListSupervisors(), func(contact Contact) bool { return !contact.IsReachable() })
}

// HasPublicHost reports whether a supervisor or a bootstrap peer is known to have a public address.
func (n *Network) HasPublicHost() bool {
	hasPublicAddress := func(contact Contact) bool { return IsPublicAddress(contact.Address.Addr()) }
	return slices.ContainsFunc(n.ListSupervisors(), hasPublicAddress) || slices.ContainsFunc(n.Bootstrap, hasPublicAddress)
}

// GetMinSuccessorSize returns the fewest slots of a successor of current. A partition looks like the departure of all
// other peers, and a smaller group tolerates fewer colluders. So a public network prefers an outage to a smaller group.
func (n *Network) GetMinSuccessorSize(current *Config) int {
	minSize := n.MinGroupSize
	if minSize == 0 && n.IsPublic() {
		minSize = n.GroupSize
	}
	if current.Size() < minSize {
		// The network has not grown that far yet.
		return 1
	}
	return max(minSize, 1)
}
