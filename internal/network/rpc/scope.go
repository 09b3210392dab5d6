package rpc

import (
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// IsInScope reports whether a peer at requester may name destination as the receiver of a
// datagram. It keeps remote peers out of the local host and its private network.
func IsInScope(requester, destination netip.Addr) bool {
	destination = destination.Unmap()
	if requester.IsLoopback() {
		return destination.IsLoopback()
	}
	return destination.IsGlobalUnicast() && (requester.IsPrivate() || !destination.IsPrivate())
}

// IsContactInScope reports whether named has a path, and only addresses that the peer at source may name.
func IsContactInScope(source, named ring.Contact) bool {
	if !source.Address.IsValid() && len(source.Relays) > 0 {
		source = source.Relays[0]
	}
	isOutOfScope := func(peer ring.Contact) bool { return !IsInScope(source.Address.Addr(), peer.Address.Addr()) }
	if !named.Address.IsValid() && len(named.Relays) > 0 {
		return !slices.ContainsFunc(named.Relays, isOutOfScope)
	}
	return !isOutOfScope(named) && !slices.ContainsFunc(named.Relays, isOutOfScope)
}

// IsInNetworkScope reports whether the peers of network may publish address. A loopback or private one is meaningful
// only where the network file names such a host too. Elsewhere it would point others at their own hosts.
func IsInNetworkScope(network *ring.Network, address netip.Addr) bool {
	address = address.Unmap()
	if IsInScope(netip.Addr{}, address) {
		return true
	}
	isLocalHost := func(host ring.Contact) bool {
		hostAddress := host.Address.Addr().Unmap()
		return hostAddress.IsLoopback() || hostAddress.IsValid() && !ring.IsPublicAddress(hostAddress) && !address.IsLoopback()
	}
	hasHost := func(matches func(ring.Contact) bool) bool {
		return matches(network.Supervisor) || slices.ContainsFunc(network.ExtraSupervisors, matches) || slices.ContainsFunc(network.Bootstrap, matches)
	}
	// Cached routes must also work while no host name can be resolved.
	return hasHost(isLocalHost) || !hasHost(func(host ring.Contact) bool { return host.Address.IsValid() })
}
