package process

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/testnet/link"
)

// handshakeTimeout limits the wait for the first segment of an incoming connection.
const handshakeTimeout = 10 * time.Second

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
	socket  *emulatedSocket
	flow    link.Flow
	encoder *gob.Encoder
	decoder *gob.Decoder
	unread  []byte
}

func (s *emulatedSocket) newStream(connection net.Conn) *emulatedStream {
	return &emulatedStream{Conn: connection, socket: s, encoder: gob.NewEncoder(connection), decoder: gob.NewDecoder(connection)}
}

// dialStream implements eventloop.DialFunc. It fails only when ctx ends, as behind a NAT that
// drops the handshake.
func (s *emulatedSocket) dialStream(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	if site, isRoutable := link.FindSite(address); isRoutable {
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp4", s.plan.findSocket(site).String()); err == nil {
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			stream := s.newStream(connection)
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

// Write sends payload as one segment. A dropped segment is not an error.
func (s *emulatedStream) Write(payload []byte) (int, error) {
	var packet link.Packet
	var isSent bool
	s.socket.accessLink(func(l *link.Link) {
		if now := s.socket.clock.now(); now >= s.socket.offlineUntil {
			packet, isSent = l.SendSegment(now, &s.flow, len(payload))
		}
	})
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

// readSegment returns the next segment that the link delivers, at its arrival time.
func (s *emulatedStream) readSegment() (segment, error) {
	for {
		var next segment
		if err := s.decoder.Decode(&next); err != nil {
			return segment{}, err
		}
		time.Sleep(next.Packet.ArrivesAt - s.socket.clock.now())
		var isDelivered bool
		s.socket.accessLink(func(l *link.Link) {
			isDelivered = next.Packet.ArrivesAt >= s.socket.offlineUntil && l.ReceiveSegment(next.Packet)
		})
		if isDelivered {
			return next, nil
		}
	}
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
	l := &emulatedListener{Listener: listener, socket: s, accepted: make(chan net.Conn), closed: make(chan struct{})}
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
	case <-l.closed:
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
