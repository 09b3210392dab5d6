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
