package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
)

const (
	// gatewayCount gateways share the destinations, so a faulty one affects only its part.
	gatewayCount = 4
	// maxOutgoingStreams applies to each address family, and includes the streams that are being dialled or have failed recently.
	// Many peers accept no TCP, so maxInitialStreams applies until one stream is open.
	maxOutgoingStreams = 12
	maxInitialStreams  = 40
	dialTimeout        = 2 * time.Second
	// redialDelay is how long a failed stream keeps its address from being dialled again.
	redialDelay = 2 * time.Second
)

// dialRate keeps a slow network, in which every gateway seems congested or dead, from causing more connections.
var dialRate = ratelimit.Rate{Interval: 4 * time.Second, Burst: maxInitialStreams}

// pool holds the streams of a blocked process. Its candidates are the destinations that it has
// chosen, all of which are reachable peers; the first to connect, the nearest, become gateways.
type pool struct {
	*Tunnel
	salt    uint64
	streams []*outgoingStream
	pins    *lru.Cache[netip.AddrPort, pin]
	dials   ratelimit.Bucket
	onOpen  func(remote netip.AddrPort)
	// queriedAt is when a destination was last asked for its IPv6 address.
	queriedAt time.Duration
}

func newPool(t *Tunnel, onOpen func(netip.AddrPort)) *pool {
	pins := lru.New[netip.AddrPort, pin](maxPins)
	return &pool{Tunnel: t, salt: t.Random().Uint64(), pins: pins, onOpen: onOpen}
}

func (p *pool) findStream(remote netip.AddrPort) *outgoingStream {
	if index := slices.IndexFunc(p.streams, func(s *outgoingStream) bool { return s.remote == remote }); index >= 0 {
		return p.streams[index]
	}
	return nil
}

func (p *pool) hasOpenStream() bool {
	return slices.ContainsFunc(p.streams, func(s *outgoingStream) bool { return s.isOpen })
}

func (p *pool) countGateways() (count int) {
	for _, s := range p.streams {
		if s.isGateway() {
			count++
		}
	}
	return count
}

func (p *pool) isSupervisor(address netip.AddrPort) bool {
	return p.options.Network.IsSupervisorAddress(address)
}

// findGateway uses the destination of a datagram to add a missing gateway, which must have the common family.
// An address that a stranger has named, or sent from, is never dialled.
func (p *pool) findGateway(destination netip.AddrPort) {
	if !p.isOwnDestination(destination) {
		return
	}
	if p.IsCommonFamily(destination) || p.isShared(destination) {
		p.dialIfUseful(destination)
	}
	p.findIPv6Gateway(destination)
}

func (t *Tunnel) isShared(address netip.AddrPort) bool {
	return t.options.Network.IsBootstrapAddress(address) || t.options.Network.IsSupervisorAddress(address)
}

// countStreams returns the streams in the family of address. Shared ones count only against each other, or else the
// bootstrap peers would fill the pool, and be the gateways of every blocked process.
func (p *pool) countStreams(address netip.AddrPort) (count int) {
	for _, s := range p.streams {
		if isIPv4(s.remote) == isIPv4(address) && (!s.isShared || p.isShared(address)) {
			count++
		}
	}
	return count
}

// dialIfUseful dials remote if it is the supervisor or if a gateway is missing.
func (p *pool) dialIfUseful(remote netip.AddrPort) {
	streamCount := p.countStreams(remote)
	hasCapacity := streamCount < maxOutgoingStreams || streamCount < maxInitialStreams && !p.hasOpenStream()
	isUseful := p.isSupervisor(remote) || hasCapacity && p.countGateways() < gatewayCount
	if !isUseful || p.findStream(remote) != nil || !p.reserveMapping(flow{remote, true}, maxStreamMappings) {
		return
	}
	if !p.isSupervisor(remote) && !p.dials.Take(p.Now(), dialRate) {
		return
	}
	s := &outgoingStream{pool: p, remote: remote, dialledAt: p.Now(), isShared: p.isShared(remote)}
	s.stream, s.cancelTimeout = p.options.Streams.Dial(remote, s), p.After(dialTimeout, s.HandleClose)
	p.streams = append(p.streams, s)
}
