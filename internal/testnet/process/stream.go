package process

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"pollen.example/pollen/internal/host/eventloop"
	"pollen.example/pollen/internal/testnet/link"
)

const (
	// handshakeTimeout limits the wait for the first segment of an incoming connection.
	handshakeTimeout = 10 * time.Second
	// listenBacklog limits the connections that wait for Accept, each of which takes memory in this process.
	listenBacklog = 256
)

// segment is one Write with its emulated addresses and arrival time. The first segment in each
// direction is empty and stands for the handshake.
type segment struct {
	Packet  link.Packet
	Payload []byte
}

// emulatedStream is a real TCP connection behind the link of an emulatedSocket. As there, the
// sender transmits at once and the receiver waits for the arrival time.
type emulatedStream struct {
	net.Conn
	socket   *emulatedSocket
	flow     link.Flow
	encoder  *gob.Encoder
	decoder  *gob.Decoder
	unread   []byte
	isClosed atomic.Bool
	// arrivalTimer is exact, unlike a sleep under childTimerSlack.
	arrivalTimer eventloop.WakeTimer
}

func (s *emulatedSocket) newStream(connection net.Conn) *emulatedStream {
	return &emulatedStream{
		Conn: connection, socket: s, encoder: gob.NewEncoder(connection), decoder: gob.NewDecoder(connection), arrivalTimer: eventloop.NewWakeTimer(),
	}
}

// dialStream implements eventloop.DialFunc. It fails only when ctx ends, as behind a NAT that
// drops the handshake.
func (s *emulatedSocket) dialStream(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	if site, isRoutable := link.FindSite(address); isRoutable {
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp4", s.plan.findSocket(site).String()); err == nil {
			stream := s.newStream(connection)
			context.AfterFunc(ctx, func() { _ = stream.Close() })
			s.accessLink(func(l *link.Link) { stream.flow = l.NewFlow(address) })
			_, _ = stream.Write(nil) // The read below fails too.
			if _, err := stream.readSegment(); err == nil {
				return stream, nil
			}
		}
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// RemoteAddr returns the emulated address of the other end.
func (s *emulatedStream) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.flow.To) }

// Write sends payload as one segment, once the uplink has room. A broken connection stays silent.
func (s *emulatedStream) Write(payload []byte) (int, error) {
	var packet link.Packet
	var isSent bool
	err := s.retrySegment(func(l *link.Link, now time.Duration) time.Duration {
		delay := l.GetSegmentDelay(now)
		if delay == 0 {
			packet, isSent = l.SendSegment(now, &s.flow, len(payload))
		}
		return delay
	})
	if err != nil {
		return 0, err
	}
	if !isSent {
		return len(payload), nil
	}
	return len(payload), s.encoder.Encode(segment{packet, payload})
}

func (s *emulatedStream) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 {
		next, err := s.readSegment()
		if err != nil {
			return 0, err
		}
		s.unread = next.Payload
	}
	size := copy(buffer, s.unread)
	s.unread = s.unread[size:]
	return size, nil
}

// readSegment returns the next segment, once it has arrived and the link delivers it.
func (s *emulatedStream) readSegment() (next segment, err error) {
	if err := s.decoder.Decode(&next); err != nil {
		return segment{}, err
	}
	packet := next.Packet
	if delay := packet.ArrivesAt - s.socket.clock.now(); delay > 0 {
		s.arrivalTimer.Set(delay)
		if !s.arrivalTimer.Wait() {
			return segment{}, net.ErrClosed
		}
	}
	return next, s.retrySegment(func(l *link.Link, now time.Duration) time.Duration {
		packet.ArrivesAt = now
		if l.ReceiveSegment(packet) {
			return 0
		}
		return link.RetransmissionInterval
	})
}

// retrySegment calls attempt while the machine is online, and again after each delay that it returns.
func (s *emulatedStream) retrySegment(attempt func(l *link.Link, now time.Duration) time.Duration) error {
	for deadline := s.socket.clock.now() + link.MaxSegmentDelay; s.socket.clock.now() < deadline; {
		delay := link.RetransmissionInterval
		s.socket.accessLink(func(l *link.Link) {
			if now := s.socket.clock.now(); now >= s.socket.offlineUntil {
				delay = attempt(l, now)
			}
		})
		if delay == 0 {
			return nil
		}
		time.Sleep(delay)
		if s.isClosed.Load() {
			return net.ErrClosed
		}
	}
	return os.ErrDeadlineExceeded
}

func (s *emulatedStream) Close() error {
	s.isClosed.Store(true)
	s.arrivalTimer.Close()
	return s.Conn.Close()
}

// emulatedListener accepts the connections whose handshake passes the link.
type emulatedListener struct {
	net.Listener
	socket   *emulatedSocket
	accepted chan net.Conn
	closed   chan struct{}
}

// listenStreams listens on the TCP port that has the number of the real UDP port.
func (s *emulatedSocket) listenStreams() (net.Listener, error) {
	listener, err := net.Listen("tcp4", s.connection.LocalAddr().String())
	if err != nil {
		return nil, fmt.Errorf("listen for streams: %w", err)
	}
	l := &emulatedListener{Listener: listener, socket: s, accepted: make(chan net.Conn, listenBacklog), closed: make(chan struct{})}
	go func() {
		defer close(l.closed)
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go l.completeHandshake(s.newStream(connection))
		}
	}()
	return l, nil
}

func (l *emulatedListener) completeHandshake(stream *emulatedStream) {
	timeout := time.AfterFunc(handshakeTimeout, func() { _ = stream.Close() })
	first, err := stream.readSegment()
	var isListening bool
	l.socket.accessLink(func(model *link.Link) { isListening = err == nil && model.IsListening(first.Packet.To) })
	if !timeout.Stop() || !isListening {
		_ = stream.Close()
		return
	}
	stream.flow = link.Flow{From: first.Packet.To, To: first.Packet.From}
	_, _ = stream.Write(nil) // The first read fails too.
	select {
	case l.accepted <- stream:
	default:
		_ = stream.Close()
	}
}

func (l *emulatedListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}
