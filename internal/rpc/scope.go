package rpc

import "net/netip"

// IsInScope reports whether a peer at requester may name destination as the receiver of a
// datagram. It keeps remote peers out of the local host and its private network.
func IsInScope(requester, destination netip.Addr) bool {
	if destination = destination.Unmap(); requester.IsLoopback() {
		return destination.IsLoopback()
	}
	return destination.IsGlobalUnicast() && (requester.IsPrivate() || !destination.IsPrivate())
}
