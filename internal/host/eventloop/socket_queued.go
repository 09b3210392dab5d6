package eventloop

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxQueuedDatagrams and maxQueuedSize limit the memory of a queuedSocket to 4 MiB. Further
	// datagrams wait in the kernel, and larger ones belong to no protocol of this module.
	maxQueuedDatagrams = 2048
	maxQueuedSize      = 2048
)

// queuedSocket measures the receive delay without kernel timestamps. A goroutine empties the
// kernel's buffer, so that a backlog builds up in a queue whose entries have arrival times.
type queuedSocket struct {
	Socket
	arrivals  chan arrival
	closed    chan struct{}
	closeOnce sync.Once
	// arrivedAt is that of the datagram that was read last.
	arrivedAt time.Time
}

type arrival struct {
	datagram  []byte
	from      netip.AddrPort
	arrivedAt time.Time
	err       error
}

func newQueuedSocket(socket Socket) Socket {
	s := &queuedSocket{Socket: socket, arrivals: make(chan arrival, maxQueuedDatagrams), closed: make(chan struct{})}
	go s.queueArrivals()
	return s
}

func (s *queuedSocket) queueArrivals() {
	buffer := make([]byte, maxDatagramSize)
	for {
		size, from, err := s.Socket.ReadFromUDPAddrPort(buffer)
		select {
		case s.arrivals <- arrival{bytes.Clone(buffer[:min(max(size, 0), maxQueuedSize)]), from, time.Now(), err}:
		case <-s.closed:
			return
		}
	}
}

// ReadFromUDPAddrPort implements Socket.
func (s *queuedSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	select {
	case next := <-s.arrivals:
		s.arrivedAt = next.arrivedAt
		return copy(buffer, next.datagram), next.from, next.err
	case <-s.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

// GetReceiveDelay returns the time since the datagram that was read last left the kernel.
func (s *queuedSocket) GetReceiveDelay() time.Duration { return time.Since(s.arrivedAt) }

// Close implements Socket.
func (s *queuedSocket) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return s.Socket.Close()
}
