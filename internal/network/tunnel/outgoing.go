package tunnel

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// gatewayLifetime limits the time for which a faulty gateway can drop datagrams.
	gatewayLifetime = 20 * time.Minute
	// A stream in use is probed every probeInterval. It counts as congested if the echo takes
	// maxQueueDelay longer than the handshake did, and as dead after echoTimeout more.
	probeInterval = 2 * time.Second
	maxQueueDelay = 250 * time.Millisecond
	echoTimeout   = 15 * time.Second
)

// outgoingStream is a stream that the local process dialled. It implements env.StreamHandler.
type outgoingStream struct {
	*pool
	stream                             env.Stream
	remote                             netip.AddrPort
	isOpen, isCongested                bool
	dialledAt, probedAt, handshakeTime time.Duration
	// isShared marks the supervisor and the bootstrap peers, which every blocked process dials.
	isShared bool
	// namedBy is the IPv4 address of the peer that has named remote, or zero.
	namedBy netip.AddrPort
	// gatewayUntil is the time until which the stream is one of the gateways.
	gatewayUntil time.Duration
	idle         idleTimer
	// cancelTimeout is set while the connection or an echo is awaited.
	cancelTimeout env.Cancel
}

func (s *outgoingStream) isGateway() bool {
	return s.isOpen && !s.isCongested && s.Now() < s.gatewayUntil
}

func (s *outgoingStream) write(frame []byte) {
	s.idle.usedAt = s.Now()
	s.reserveMapping(flow{s.remote, true}, maxMappings)
	if s.cancelTimeout == nil && (s.probedAt == 0 || s.Now()-s.probedAt > probeInterval) {
		s.probedAt = s.Now()
		s.writeFrame(s.stream, []byte{byte(packet.FormProbe)})
		s.cancelTimeout = s.After(s.handshakeTime+maxQueueDelay, func() {
			s.isCongested = true
			s.cancelTimeout = s.After(echoTimeout, s.HandleClose)
		})
	}
	s.writeFrame(s.stream, frame)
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
	s.isOpen, s.handshakeTime = true, s.Now()-s.dialledAt
	s.clearTimeout()
	s.idle.start(s.Env, idleTimeout, s.HandleClose)
	s.onOpen(s.remote)
}

func (s *outgoingStream) HandleFrame(frame []byte) {
	switch p, isEnvelope := parseEnvelope(frame); {
	case !isEnvelope:
		s.deliverDatagram(s.remote, frame)
	case p.kind == packet.FormAddressed && !packet.IsAlias(p.address) && rpc.IsInScope(s.remote.Addr(), p.address.Addr()):
		s.deliverDatagram(p.address, p.datagram)
	case p.kind == packet.FormEcho:
		s.isCongested = s.Now()-s.probedAt > s.handshakeTime+maxQueueDelay
		s.clearTimeout()
	}
}

func (s *outgoingStream) deliverDatagram(from netip.AddrPort, datagram []byte) {
	s.pinDestination(from)
	s.endpoint.Receive(from, datagram)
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
