package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/ring"
)

const (
	// gatewayCount gateways share the destinations, so a faulty one affects only its part.
	gatewayCount = 4
	// maxOutgoingStreams includes the streams that are being dialled or have failed recently.
	maxOutgoingStreams = 12
	dialTimeout        = 2 * time.Second
	// redialDelay is how long a failed stream keeps its address from being dialled again.
	redialDelay = 2 * time.Second
	// gatewayLifetime limits the time for which a faulty gateway can drop datagrams.
	gatewayLifetime = 20 * time.Minute
	// A stream that is silent for probeDelay after a frame is probed, and has echoTimeout to answer.
	probeDelay  = 700 * time.Millisecond
	echoTimeout = 1500 * time.Millisecond
)

// pool holds the streams of a blocked process. Its candidates are the destinations of its
// datagrams, all of which are reachable peers; the first to connect, the nearest, become gateways.
type pool struct {
	*Tunnel
	salt    uint64
	streams []*outgoingStream
	pins    *simplelru.LRU[netip.AddrPort, pin]
	onOpen  func(remote netip.AddrPort)
}

// outgoingStream is a stream that the local process dialled. It implements env.StreamHandler.
type outgoingStream struct {
	*pool
	stream env.Stream
	remote netip.AddrPort
	isOpen bool
	// isShared marks the supervisor and the bootstrap peers, which every blocked process dials.
	isShared bool
	// gatewayUntil is the time until which the stream is one of the gateways.
	gatewayUntil time.Duration
	idle         idleTimer
	// cancelTimeout is set while a connection or a frame is awaited.
	cancelTimeout env.Cancel
}

func newPool(t *Tunnel, onOpen func(netip.AddrPort)) *pool {
	pins, _ := simplelru.NewLRU[netip.AddrPort, pin](maxPins, nil) // The size is positive.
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
	return address == p.options.Network.Supervisor.Address
}

// dialIfUseful dials remote if it is the supervisor or if a gateway is missing.
func (p *pool) dialIfUseful(remote netip.AddrPort) {
	isUseful := p.isSupervisor(remote) || len(p.streams) < maxOutgoingStreams && p.countGateways() < gatewayCount
	if !isUseful || p.findStream(remote) != nil {
		return
	}
	isBootstrap := slices.ContainsFunc(p.options.Network.Bootstrap, func(c ring.Contact) bool { return c.Address == remote })
	s := &outgoingStream{pool: p, remote: remote, isShared: isBootstrap || p.isSupervisor(remote)}
	s.stream, s.cancelTimeout = p.options.Streams.Dial(remote, s), p.After(dialTimeout, s.HandleClose)
	p.streams = append(p.streams, s)
}

func (s *outgoingStream) isGateway() bool { return s.isOpen && s.Now() < s.gatewayUntil }

func (s *outgoingStream) write(frame []byte) {
	s.idle.usedAt = s.Now()
	s.writeFrame(s.stream, frame)
	if s.cancelTimeout == nil {
		s.cancelTimeout = s.After(probeDelay, func() {
			s.writeFrame(s.stream, []byte{byte(kindProbe)})
			s.cancelTimeout = s.After(echoTimeout, s.HandleClose)
		})
	}
}

func (s *outgoingStream) clearTimeout() {
	s.cancelTimeout.Stop()
	s.cancelTimeout = nil
}

func (s *outgoingStream) HandleOpen() {
	if !s.isShared {
		if s.countGateways() >= gatewayCount {
			s.HandleClose()
			return
		}
		s.gatewayUntil = s.Now() + env.AddJitter(s.Env, gatewayLifetime)
	}
	s.isOpen = true
	s.clearTimeout()
	s.idle.start(s.Env, idleTimeout, s.HandleClose)
	s.onOpen(s.remote)
}

func (s *outgoingStream) HandleFrame(frame []byte) {
	s.clearTimeout()
	switch p, isPacket := parsePacket(frame); {
	case !isPacket:
		s.endpoint.Receive(s.remote, frame)
	case p.kind == kindAddressed:
		s.endpoint.Receive(p.address, p.datagram)
	}
}

func (s *outgoingStream) HandleClose() {
	s.isOpen = false
	s.stream.Close()
	s.clearTimeout()
	s.idle.cancel.Stop()
	s.After(redialDelay, func() {
		s.streams = slices.DeleteFunc(s.streams, func(other *outgoingStream) bool { return other == s })
	})
}
