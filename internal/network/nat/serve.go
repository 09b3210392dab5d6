package nat

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	orderTimeout = time.Second
	// orderSize is about the bytes of a DialOrder and a DialReply.
	orderSize = 250
	// dialBackCopyCount makes a loss unlikely, and keeps the bytes below three times the order's.
	dialBackCopyCount = 2
)

// ServeDialBacks answers the dial requests and orders of other peers. New calls it; a
// supervisor calls it alone, so that the second peer of a network can already be tested.
func ServeDialBacks(e env.Env, t rpc.Transport, mux *rpc.Mux) {
	rpc.Handle(mux, func(request *rpc.Request, m *message.DialRequest) { forwardDialRequest(t, request, m) })
	rpc.Handle(mux, func(request *rpc.Request, m *message.DialOrder) {
		// The target may have forgotten a mapping to this peer, for example in a restart.
		_, receivedAt := t.GetAddressUse(m.Target.Address)
		isUnsolicited := !isMappingPossible(e, max(receivedAt, t.GetLink(m.Target.ID).LastReceived))
		shouldDial := isUnsolicited && rpc.IsInScope(request.Address.Addr(), m.Target.Address.Addr())
		if shouldDial {
			for range dialBackCopyCount {
				t.Send(ring.Contact{ID: m.Target.ID, Address: m.Target.Address}, &message.DialBack{Nonce: m.Nonce})
			}
		}
		request.Reply(&message.DialReply{Dialed: shouldDial})
	})
}

func forwardDialRequest(t rpc.Transport, request *rpc.Request, m *message.DialRequest) {
	if !request.Verified || m.Dialer.ID == t.Self() || !rpc.IsInScope(request.Address.Addr(), m.Dialer.Address.Addr()) ||
		!request.Admit(overload.Work{Class: overload.ClassMembership, Bytes: orderSize}) {
		request.Reply(&message.DialReply{})
		return
	}
	dialer := ring.Contact{ID: m.Dialer.ID, Address: m.Dialer.Address}
	target := netip.AddrPortFrom(request.Address.Addr(), m.Port)
	order := &message.DialOrder{Target: ring.Member{ID: request.From, Address: target}, Nonce: m.Nonce}
	rpc.Call(t, dialer, order, rpc.CallOptions{Timeout: orderTimeout, Once: true, OnBehalfOf: request, IsNamedByRequester: true}, func(reply *message.DialReply, err error) {
		request.Reply(&message.DialReply{Dialed: err == nil && reply.Dialed})
	})
}
