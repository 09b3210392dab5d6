package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// ipv6QueryInterval separates the queries of a process that lacks gateways.
const ipv6QueryInterval = 500 * time.Millisecond

// IsCommonFamily reports whether all processes of the network can send to address. If a bootstrap peer
// has IPv4, peers publish only that family. A process without it counts as blocked, and its
// gateways are peers with both families.
func (t *Tunnel) IsCommonFamily(address netip.AddrPort) bool {
	return isIPv4(address) || !slices.ContainsFunc(t.options.Network.Bootstrap, func(c ring.Contact) bool { return isIPv4(c.Address) })
}

// isForwardedOverIPv6 reports whether gateways may pass the local datagrams on over IPv6, whose minimum
// MTU has no space for an envelope around a full one.
func (t *Tunnel) isForwardedOverIPv6() bool {
	return t.client != nil && slices.ContainsFunc(t.client.pool.streams, func(s *outgoingStream) bool {
		return s.isOpen && !isIPv4(s.remote) && t.IsCommonFamily(s.remote)
	})
}

func isIPv4(address netip.AddrPort) bool { return address.Addr().Unmap().Is4() }

// findIPv6Gateway serves a process that may lack IPv4. It first dials the bootstrap peers. Through
// those, it asks the destinations of its datagrams for their IPv6 addresses.
func (p *pool) findIPv6Gateway(destination netip.AddrPort) {
	if !isIPv4(destination) || p.countGateways() >= gatewayCount {
		return
	}
	switch stream := p.selectStream(destination); {
	case stream == nil:
		for _, index := range p.Random().Perm(len(p.options.Network.Bootstrap)) {
			if address := p.options.Network.Bootstrap[index].Address; !isIPv4(address) && p.findStream(address) == nil {
				p.dialIfUseful(address)
				return
			}
		}
	case !isIPv4(stream.remote) && !env.IsRecent(p.queriedAt, p.Now(), ipv6QueryInterval):
		p.queriedAt = p.Now()
		// The transport is in the middle of sending.
		p.After(0, func() {
			p.endpoint.RequestIPv6Address(destination, func(address netip.AddrPort) { p.handleIPv6Answer(destination, address) })
		})
	}
}

// handleIPv6Answer dials the address that the peer at from has named. One peer gets one stream.
func (p *pool) handleIPv6Answer(from, address netip.AddrPort) {
	isDialled := slices.ContainsFunc(p.streams, func(s *outgoingStream) bool { return s.namedBy == from || s.remote == address })
	if isDialled || isIPv4(address) || packet.IsAlias(address) || !rpc.IsInScope(from.Addr(), address.Addr()) {
		return
	}
	p.dialIfUseful(address)
	if stream := p.findStream(address); stream != nil {
		stream.namedBy = from
	}
}
