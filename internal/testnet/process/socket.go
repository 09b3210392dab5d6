package process

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"pollen.example/pollen/internal/eventloop"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/shard"
	"pollen.example/pollen/internal/wire"
)

const (
	// maxDatagramBytes exceeds any datagram of the product together with its envelope.
	maxDatagramBytes = 4096
	// receiveBufferBytes lets the kernel hold a burst while the process waits for a core.
	receiveBufferBytes = 1 << 20
	// instancesPerPort is the number of addresses that a link.Site has.
	instancesPerPort = 16
)

// socketPlan maps sites to real sockets.
type socketPlan struct {
	shard shard.Shard
	// basePort separates the networks that run on one machine at the same time.
	basePort uint16
}

// findSocket returns the real address of site: on a machine of the host list, or else on loopback.
func (p socketPlan) findSocket(site link.Site) netip.AddrPort {
	if p.shard.IsPartial() {
		return p.shard.FindProcess(site.Host, site.Instance)
	}
	return netip.AddrPortFrom(site.Address(site.Instance).Addr(), p.basePort+uint16(site.Instance/instancesPerPort))
}

// emulatedSocket is a UDP socket behind a link.Link. The sender transmits at once and prefixes an
// envelope with the emulated addresses and the arrival time. The receiver holds the datagram until
// then, so packets in flight survive the crash of their sender.
type emulatedSocket struct {
	connection *net.UDPConn
	socket     eventloop.Socket
	plan       socketPlan
	clock      networkClock
	delayed    *delayQueue
	// readableAt is that of the datagram that was read last.
	readableAt time.Duration

	mutex   sync.Mutex
	link    *link.Link
	pending packedDatagram
	// isPacking lets consecutive datagrams to one destination share a real datagram.
	isPacking bool
	// offlineUntil is the time before which packets are dropped, because the machine was suspended.
	offlineUntil time.Duration
}

func listenEmulated(site link.Site, model *link.Link, plan socketPlan, clock networkClock) (*emulatedSocket, error) {
	connection, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(plan.findSocket(site)))
	if err != nil {
		return nil, fmt.Errorf("open the socket of host %d: %w", site.Host, err)
	}
	_ = connection.SetReadBuffer(receiveBufferBytes) // A smaller buffer only loses packets.
	socket, err := eventloop.NewSocket(connection)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	s := &emulatedSocket{
		connection: connection, socket: socket, plan: plan, clock: clock, delayed: newDelayQueue(clock), link: model, offlineUntil: clock.now(),
	}
	go s.queueDatagrams()
	return s, nil
}

// WriteToUDPAddrPort implements eventloop.Socket. A dropped datagram is not an error.
func (s *emulatedSocket) WriteToUDPAddrPort(payload []byte, to netip.AddrPort) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.now()
	if now < s.offlineUntil {
		return len(payload), nil
	}
	packet, isSent := s.link.Send(now, to, len(payload))
	if !isSent {
		return len(payload), nil
	}
	site, _ := link.FindSite(to)
	if destination := s.plan.findSocket(site); destination != s.pending.to {
		s.flushLocked()
		s.pending.to = destination
	}
	isFirst := len(s.pending.data) == 0
	if isFull := s.pending.add(&envelope{Packet: packet, payload: payload}); isFull || !s.isPacking {
		s.flushLocked()
	} else if isFirst {
		go s.flush() // With one processor, it runs when the event loop has no more work.
	}
	return len(payload), nil
}

func (s *emulatedSocket) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushLocked()
}

func (s *emulatedSocket) flushLocked() {
	if len(s.pending.data) > 0 {
		_, _ = s.socket.WriteToUDPAddrPort(s.pending.data, s.pending.to) // An error is packet loss.
		s.pending.data = s.pending.data[:0]
	}
}

// setPreloading bypasses the faults of the link and packs datagrams, so that the fragments of a
// large write cost one system call and one wake-up.
func (s *emulatedSocket) setPreloading(isPreloading bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.link.SetBypass(isPreloading)
	s.isPacking = isPreloading
}

// ReadFromUDPAddrPort implements eventloop.Socket.
func (s *emulatedSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	for {
		next, isOpen := s.delayed.pop()
		if !isOpen {
			return 0, netip.AddrPort{}, net.ErrClosed
		}
		if s.acceptPacket(next.Packet) {
			s.readableAt = next.readableAt
			return copy(buffer, next.payload), next.From, nil
		}
	}
}

// GetReceiveDelay returns how long the datagram that was read last had been readable.
func (s *emulatedSocket) GetReceiveDelay() time.Duration { return max(s.clock.now()-s.readableAt, 0) }

func (s *emulatedSocket) acceptPacket(packet link.Packet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return packet.ArrivesAt >= s.offlineUntil && s.link.Receive(packet)
}

// queueDatagrams moves datagrams from the real socket to the delay queue until the socket fails.
func (s *emulatedSocket) queueDatagrams() {
	defer s.delayed.close()
	buffer := make([]byte, maxPackedBytes+maxDatagramBytes)
	for {
		size, _, err := s.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		var datagrams envelopeList
		if wire.Decode(buffer[:size], &datagrams) == nil {
			receivedAt := s.clock.now() - eventloop.GetReceiveDelay(s.socket)
			for _, datagram := range datagrams {
				datagram.readableAt = max(datagram.ArrivesAt, receivedAt)
				s.delayed.push(datagram)
			}
		}
	}
}

// Close implements eventloop.Socket.
func (s *emulatedSocket) Close() error { return s.connection.Close() }

// accessLink runs action with exclusive access to the link.
func (s *emulatedSocket) accessLink(action func(*link.Link)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action(s.link)
}

func (s *emulatedSocket) setOfflineUntil(until time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offlineUntil = until
}
