package link

import (
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

// NATType is the behaviour of a home router, named as in scenario files.
type NATType string

// The NAT types. The empty string is equivalent to Public.
const (
	// Public has no NAT and no filter.
	Public NATType = "public"
	// FullCone uses one external port and accepts any sender while that port is mapped.
	FullCone NATType = "full_cone"
	// PortRestricted uses one external port and accepts only the endpoints that it has sent to.
	PortRestricted NATType = "port_restricted"
	// Symmetric uses a random external port for each remote endpoint and accepts only that endpoint.
	Symmetric NATType = "symmetric"
	// UDPBlocked passes no datagram in either direction.
	UDPBlocked NATType = "udp_blocked"
)

// sweepInterval is the shortest time between two scans for expired mappings.
const sweepInterval = time.Second

// NAT describes a home router.
type NAT struct {
	Type NATType
	// Timeout ends a mapping that no outbound packet has refreshed. Zero means no timeout.
	Timeout time.Duration
	// MaxMappings limits the remote endpoints in the table. A full table drops the packets that need
	// a new mapping. Zero means no limit.
	MaxMappings int
}

func (n NAT) isPublic() bool { return n.Type == Public || n.Type == "" }

// IsLocalAddress reports whether an interface of the host has the address that its peers observe.
func (n NAT) IsLocalAddress(netip.Addr) bool { return n.isPublic() }

// NeedsMapping reports whether the packets to a destination pass the router's table.
func (n NAT) NeedsMapping(netip.Addr) bool { return !n.isPublic() }

type mapping struct {
	expiresAt time.Duration
	port      uint16
}

// natTable holds one mapping for each remote endpoint, like Linux connection tracking.
type natTable struct {
	NAT
	mappings map[uint64]mapping
	// shared is the external port of a cone NAT. It expires with the last mapping.
	shared      mapping
	nextSweepAt time.Duration
	peakCount   int
}

// packEndpoint returns a compact map key for an IPv4 endpoint.
func packEndpoint(endpoint netip.AddrPort) uint64 {
	key := uint64(endpoint.Port())
	for _, octet := range endpoint.Addr().As4() {
		key = key<<8 | uint64(octet)
	}
	return key
}

// mapOutbound creates or refreshes the mapping for remote and returns its external port.
func (n *natTable) mapOutbound(now time.Duration, remote netip.AddrPort, random *rand.Rand) (port uint16, isMapped bool) {
	key := packEndpoint(remote)
	entry, exists := n.mappings[key]
	if n.Type == UDPBlocked || (!exists && !n.reserveMapping(now)) {
		return 0, false
	}
	if n.Type != Symmetric {
		entry = n.shared
	}
	if entry.expiresAt <= now {
		entry.port = uint16(firstMappedPort + random.IntN(math.MaxUint16+1-firstMappedPort))
	}
	entry.expiresAt = math.MaxInt64
	if n.Timeout > 0 {
		entry.expiresAt = now + n.Timeout
	}
	n.mappings[key], n.shared = entry, entry
	n.peakCount = max(n.peakCount, len(n.mappings))
	return entry.port, true
}

// reserveMapping reports whether the table can take another mapping. Expired mappings matter only
// when the table is about to exceed its peak size, so they are removed only then.
func (n *natTable) reserveMapping(now time.Duration) bool {
	if len(n.mappings) >= n.peakCount && now >= n.nextSweepAt {
		n.nextSweepAt = now + sweepInterval
		maps.DeleteFunc(n.mappings, func(_ uint64, entry mapping) bool { return entry.expiresAt <= now })
	}
	return n.MaxMappings == 0 || len(n.mappings) < n.MaxMappings
}

// acceptInbound reports whether a packet from remote to the external port passes the filter.
func (n *natTable) acceptInbound(now time.Duration, remote netip.AddrPort, port uint16) bool {
	entry := n.shared
	if n.Type != FullCone {
		entry = n.mappings[packEndpoint(remote)]
	}
	return entry.port == port && now < entry.expiresAt
}

func (n *natTable) discardMappings() {
	clear(n.mappings)
	n.shared = mapping{}
}
