package nat

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	orderTimeout = time.Second
	// orderSize is about the bytes of a DialOrder and a DialReply.
	orderSize = 250
	// dialBackCopyCount makes a loss unlikely.
	dialBackCopyCount = 2
	// frameOverhead bounds what the transport adds to a lone message: a frame header, a reset count and a cookie.
	frameOverhead = 12
)

// Each request and each order costs a key derivation and a cached link. A source cannot use up the orders of its observer.
var (
	dialRequestRate = ratelimit.Rate{Interval: time.Second / 10, Burst: 256}
	dialOrderRate   = ratelimit.Rate{Interval: time.Second / 40, Burst: 512}
	// Behind NAT, all sources together may create 124 mappings in 5 minutes, and then each one 9 more.
	sharedMappingRate = ratelimit.Rate{Interval: 5 * time.Second, Burst: 64}
	sourceMappingRate = ratelimit.Rate{Interval: time.Minute, Burst: 4}
)

// dialServer answers the dial requests and orders of other peers. Anybody may send them, and both name an address.
type dialServer struct {
	env              env.Env
	transport        rpc.Transport
	requests, orders ratelimit.SourceLimiter
	// reserveMapping reports whether the local process may send to the address that a request names.
	reserveMapping func(*rpc.Request) bool
}

// ServeDialBacks makes a supervisor an observer and a dialer, so that the second peer of a network can already be tested.
func ServeDialBacks(e env.Env, t rpc.Transport, mux *rpc.Mux) {
	startDialServer(e, t, mux, func(*rpc.Request) bool { return true })
}

func startDialServer(e env.Env, t rpc.Transport, mux *rpc.Mux, reserveMapping func(*rpc.Request) bool) {
	s := &dialServer{env: e, transport: t, reserveMapping: reserveMapping}
	rpc.Handle(mux, s.handleRequest)
	rpc.Handle(mux, func(request *rpc.Request, m *message.DialOrder) {
		request.Reply(&message.DialReply{Dialed: s.dialBack(request, m)})
	})
}

// reserveDialMapping lets only a peer that may publish an address dial, and one behind NAT only at a low rate.
func (m *Monitor) reserveDialMapping(request *rpc.Request) bool {
	now, own := m.env.Now(), m.contact.Address
	if !own.IsValid() && m.isDetermined {
		return false
	}
	isServer := own.IsValid() && (!m.contact.IsTranslated || m.isBootstrapAddress(own))
	return isServer || m.sharedMappings.Take(now, sharedMappingRate) || m.sourceMappings.Take(now, request.Address, request.Verified, sourceMappingRate)
}

// countAffordableCopies returns how many datagrams with m the request may cause to be sent to address, which it has named.
func countAffordableCopies(request *rpc.Request, address netip.AddrPort, m message.Message) int {
	// The scope of a relayed request is unknown.
	if !request.Address.IsValid() || !rpc.IsInScope(request.Address.Addr(), address.Addr()) {
		return 0
	}
	return request.Credit / packet.GetIPSize(address, packet.MaxOverhead+frameOverhead+len(message.Encode(m)))
}

func (s *dialServer) admitRequest(request *rpc.Request, limiter *ratelimit.SourceLimiter, rate ratelimit.Rate) bool {
	return limiter.Take(s.env.Now(), request.Address, request.Verified, rate) &&
		request.Admit(overload.Work{Class: overload.ClassMembership, Bytes: orderSize})
}

// dialBack reports whether it has carried out the order. An observer is rarely verified, because this is its first contact.
func (s *dialServer) dialBack(request *rpc.Request, m *message.DialOrder) bool {
	// The target may have forgotten a mapping to this peer, for example in a restart.
	_, receivedAt := s.transport.GetAddressUse(m.Target.Address)
	isUnsolicited := !isMappingPossible(s.env, max(receivedAt, s.transport.GetLink(m.Target.ID).LastReceived))
	dialBack := &message.DialBack{Nonce: m.Nonce}
	copyCount := min(dialBackCopyCount, countAffordableCopies(request, m.Target.Address, dialBack))
	if !isUnsolicited || copyCount == 0 || !s.admitRequest(request, &s.orders, dialOrderRate) || !s.reserveMapping(request) {
		return false
	}
	options := rpc.CallOptions{IsOneWay: true, OnBehalfOf: request, IsNamedByRequester: true}
	for range copyCount {
		s.transport.Call(ring.Contact{ID: m.Target.ID, Address: m.Target.Address}, dialBack, options, nil)
	}
	return true
}

func (s *dialServer) handleRequest(request *rpc.Request, m *message.DialRequest) {
	target := netip.AddrPortFrom(request.Address.Addr(), m.Port)
	order := &message.DialOrder{Target: ring.Member{ID: request.From, Address: target}, Nonce: m.Nonce}
	if !request.Verified || m.Dialer.ID == s.transport.Self() || countAffordableCopies(request, m.Dialer.Address, order) == 0 ||
		!s.admitRequest(request, &s.requests, dialRequestRate) || !s.reserveMapping(request) {
		request.Reply(&message.DialReply{})
		return
	}
	options := rpc.CallOptions{Timeout: orderTimeout, Once: true, OnBehalfOf: request, IsNamedByRequester: true}
	rpc.Call(s.transport, ring.Contact{ID: m.Dialer.ID, Address: m.Dialer.Address}, order, options, func(reply *message.DialReply, err error) {
		request.Reply(&message.DialReply{Dialed: err == nil && reply.Dialed})
	})
}
