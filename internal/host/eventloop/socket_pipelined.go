package eventloop

import (
	"bytes"
	"errors"
	"net/netip"
)

// maxPipelinedDatagrams holds about a second of a supervisor's traffic in each direction.
const maxPipelinedDatagrams = 1 << 15

var errSendQueueFull = errors.New("send queue is full")

// pipelinedSocket is a queuedSocket that also sends on a goroutine of its own.
type pipelinedSocket struct {
	*queuedSocket
	departures chan departure
}

type departure struct {
	datagram []byte
	to       netip.AddrPort
}

// NewPipelinedSocket moves the system calls of socket off the event loop, for a busy process with
// several cores. Its receive queue also absorbs the bursts that a small kernel buffer would drop.
func NewPipelinedSocket(socket Socket) Socket {
	queued := &queuedSocket{Socket: socket, arrivals: make(chan arrival, maxPipelinedDatagrams), closed: make(chan struct{})}
	s := &pipelinedSocket{queued, make(chan departure, maxPipelinedDatagrams)}
	go s.queueArrivals()
	go s.sendDepartures()
	return s
}

func (s *pipelinedSocket) sendDepartures() {
	for {
		select {
		case next := <-s.departures:
			_, _ = s.Socket.WriteToUDPAddrPort(next.datagram, next.to) // An error counts as packet loss.
		case <-s.closed:
			return
		}
	}
}

// WriteToUDPAddrPort implements Socket.
func (s *pipelinedSocket) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	select {
	case s.departures <- departure{bytes.Clone(datagram), to}:
		return len(datagram), nil
	default:
		return 0, errSendQueueFull
	}
}
