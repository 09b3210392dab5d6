package memnet

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/pion/transport/v4/deadline"

	"pollen.example/pollen/internal/testnet/link"
)

// maxQueuedDatagrams is the size of a socket's receive queue.
const maxQueuedDatagrams = 1024

// Socket implements net.PacketConn and eventloop.Socket.
type Socket struct {
	network      *Network
	link         *link.Link
	address      netip.AddrPort
	queue        chan *datagram
	readDeadline *deadline.Deadline
	closed       chan struct{}
	closeOnce    sync.Once
}

func newSocket(network *Network, hostLink *link.Link) *Socket {
	return &Socket{
		network: network, link: hostLink, address: hostLink.Address(),
		queue: make(chan *datagram, maxQueuedDatagrams), readDeadline: deadline.New(), closed: make(chan struct{}),
	}
}

func (s *Socket) enqueue(received *datagram) (isQueued bool) {
	select {
	case s.queue <- received:
		return true
	default:
		return false
	}
}

// ReadFromUDPAddrPort implements eventloop.Socket.
func (s *Socket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	select {
	case received := <-s.queue:
		s.network.countIfLate(received)
		return copy(buffer, received.payload), received.From, nil
	case <-s.readDeadline.Done():
		return 0, netip.AddrPort{}, os.ErrDeadlineExceeded
	case <-s.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

// WriteToUDPAddrPort implements eventloop.Socket.
func (s *Socket) WriteToUDPAddrPort(payload []byte, to netip.AddrPort) (int, error) {
	s.network.send(s, netip.AddrPortFrom(to.Addr().Unmap(), to.Port()), payload)
	return len(payload), nil
}

// ReadFrom implements net.PacketConn.
func (s *Socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, from, err := s.ReadFromUDPAddrPort(buffer)
	return size, net.UDPAddrFromAddrPort(from), err
}

// WriteTo implements net.PacketConn.
func (s *Socket) WriteTo(payload []byte, to net.Addr) (int, error) {
	udpAddress, isUDP := to.(*net.UDPAddr)
	if !isUDP {
		return 0, fmt.Errorf("destination %v has type %T, expected *net.UDPAddr", to, to)
	}
	return s.WriteToUDPAddrPort(payload, udpAddress.AddrPort())
}

// Close implements net.PacketConn.
func (s *Socket) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return nil
}

// LocalAddr implements net.PacketConn.
func (s *Socket) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(s.address) }

// SetDeadline implements net.PacketConn.
func (s *Socket) SetDeadline(t time.Time) error { return s.SetReadDeadline(t) }

// SetReadDeadline implements net.PacketConn.
func (s *Socket) SetReadDeadline(t time.Time) error {
	s.readDeadline.Set(t)
	return nil
}

// SetWriteDeadline implements net.PacketConn. It has no effect, because writes never block.
func (*Socket) SetWriteDeadline(time.Time) error { return nil }

// SetReadBuffer has no effect. quic-go logs a warning for a socket without it.
func (*Socket) SetReadBuffer(int) error { return nil }

// SetWriteBuffer has no effect. quic-go logs a warning for a socket without it.
func (*Socket) SetWriteBuffer(int) error { return nil }
