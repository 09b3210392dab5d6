package simulate

import (
	"bytes"
	"net/netip"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/testnet/link"
)

// lengthPrefixSize is what a frame costs on a stream beyond its own bytes.
const lengthPrefixSize = 2

// streams implements env.Streams for one process, over link.Flow. A process that has stopped
// stays silent, like a machine without power.
type streams struct {
	backend *Backend
	process *process
	accept  func(netip.AddrPort, env.Stream) env.StreamHandler
}

// streamEnd is one end of a connection. It implements env.Stream.
type streamEnd struct {
	*streams
	flow     link.Flow
	handler  env.StreamHandler
	isClosed bool
	// other is nil until the connection is accepted.
	other *streamEnd
}

func (s *streams) Listen(accept func(netip.AddrPort, env.Stream) env.StreamHandler) {
	s.accept = accept
}

func (s *streams) Dial(address netip.AddrPort, handler env.StreamHandler) env.Stream {
	end := &streamEnd{streams: s, flow: s.process.link.NewFlow(address), handler: handler}
	site, _ := link.FindSite(address)
	if listener := s.backend.bySite[site]; listener != nil {
		end.transmit(listener, 0, func() { listener.streams.acceptConnection(end) })
	}
	return end
}

func (s *streams) acceptConnection(dialer *streamEnd) {
	if s.accept == nil || dialer.isClosed || !s.process.link.IsListening(dialer.flow.To) {
		return
	}
	end := &streamEnd{streams: s, flow: link.Flow{From: dialer.flow.To, To: dialer.flow.From}, other: dialer}
	dialer.other = end
	end.notifyOther(0, env.StreamHandler.HandleOpen)
	if end.handler = s.accept(dialer.flow.From, end); end.handler == nil {
		end.Close()
	}
}

func (e *streamEnd) Write(frame []byte) {
	if !e.isClosed && len(frame) <= env.MaxFrameSize {
		frame = bytes.Clone(frame)
		e.notifyOther(lengthPrefixSize+len(frame), func(handler env.StreamHandler) { handler.HandleFrame(frame) })
	}
}

func (e *streamEnd) Close() {
	if !e.isClosed {
		e.isClosed = true
		e.notifyOther(0, env.StreamHandler.HandleClose)
	}
}

// notifyOther sends a segment whose arrival passes the handler of the other end to notify.
func (e *streamEnd) notifyOther(payloadBytes int, notify func(env.StreamHandler)) {
	if other := e.other; other != nil {
		e.transmit(other.process, payloadBytes, func() {
			if !other.isClosed {
				notify(other.handler)
			}
		})
	}
}

func (e *streamEnd) transmit(receiver *process, payloadBytes int, onArrival func()) {
	sender := e.process
	if packet, isSent := sender.link.SendSegment(sender.lane.Now(), &e.flow, payloadBytes); isSent {
		// An arrival touches both ends, so it runs in the driver's lane.
		sender.lane.post(e.backend.driver, packet.ArrivesAt, func() {
			if receiver.host.IsRunning() && receiver.link.ReceiveSegment(packet) {
				onArrival()
			}
		})
	}
}
