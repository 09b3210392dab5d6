package simulate

import (
	"bytes"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/testnet/link"
)

const (
	// lengthPrefixSize is what a frame costs on a stream beyond its own bytes.
	lengthPrefixSize = 2
	// maxQueuedFrames is the capacity of the daemon's queue for one connection.
	maxQueuedFrames = 64
)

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
	// unsent holds the segments that wait for the uplink, and undelivered those that the receiver's link refuses.
	unsent, undelivered segmentQueue
}

// segmentQueue retries steps in order. A step returns the delay until its next attempt, or zero if it is done.
type segmentQueue struct{ steps []func() time.Duration }

func (q *segmentQueue) push(l *lane, step func() time.Duration) {
	q.steps = append(q.steps, step)
	if len(q.steps) == 1 {
		q.runSteps(l, 0)
	}
}

// runSteps leaves a step at the head for good, which breaks the connection, once it has waited for link.MaxSegmentDelay.
func (q *segmentQueue) runSteps(l *lane, waited time.Duration) {
	for ; len(q.steps) > 0; q.steps, waited = q.steps[1:], 0 {
		if delay := q.steps[0](); delay > 0 {
			if waited < link.MaxSegmentDelay {
				l.After(delay, func() { q.runSteps(l, waited+delay) })
			}
			return
		}
	}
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
	end.handler = s.accept(dialer.flow.From, end)
	if end.handler == nil {
		end.Close()
	}
}

func (e *streamEnd) Write(frame []byte) {
	if !e.isClosed && len(frame) <= env.MaxFrameSize && len(e.unsent.steps) < maxQueuedFrames {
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
	sender, driverLane := e.process, e.backend.driver
	e.unsent.push(sender.lane, func() time.Duration {
		if !sender.host.IsRunning() {
			return link.RetransmissionInterval
		}
		if delay := sender.link.GetSegmentDelay(sender.lane.Now()); delay > 0 {
			return delay
		}
		packet, isSent := sender.link.SendSegment(sender.lane.Now(), &e.flow, payloadBytes)
		if isSent {
			e.backend.chargeSegment(sender)
			// An arrival touches both ends, so it runs in the driver's lane.
			sender.lane.post(driverLane, packet.ArrivesAt, func() { e.deliver(receiver, packet, onArrival) })
		}
		return 0
	})
}

func (e *streamEnd) deliver(receiver *process, packet link.Packet, onArrival func()) {
	e.undelivered.push(e.backend.driver, func() time.Duration {
		packet.ArrivesAt = e.backend.Now()
		if !receiver.host.IsRunning() || !receiver.link.ReceiveSegment(packet) {
			return link.RetransmissionInterval
		}
		e.backend.chargeSegment(receiver)
		onArrival()
		return 0
	})
}

// chargeSegment charges one end for a segment. Unlike a datagram, the segment does not wait for the core.
func (b *Backend) chargeSegment(p *process) {
	if b.options.HasRentedCores {
		p.host.ChargeSend()
		b.forwardPacket(p.site, func() {})
	}
}
