package ratelimit

import "net/netip"

// ipv6SubscriberBits is the length of the prefix that providers commonly give to one household.
const ipv6SubscriberBits = 56

// GetSource returns the addresses that count as one source: an IPv4 address or an IPv6 /56.
// Identities are free, so limits apply to sources. Behind carrier-grade NAT, many peers share one.
func GetSource(address netip.AddrPort) netip.Prefix {
	ip := address.Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), ipv6SubscriberBits)) // The length is in range.
	return source
}
