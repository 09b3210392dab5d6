package process

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"pollen.example/pollen/internal/host/eventloop"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/shard"
)

const (
	// maxDatagramBytes exceeds any datagram of the product together with its envelope.
	maxDatagramBytes = 4096
	// A datagram of minFragmentBytes is probably followed by another to the same destination. They
	// share a real datagram, and keep their own losses and arrival times.
	minFragmentBytes = 900
	// maxPackedBytes ends a real datagram.
	maxPackedBytes = 32 << 10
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

	mutex sync.Mutex
	link  *link.Link
	// pending holds the envelopes of the next real datagram, which goes to pendingTo.
	pending   []byte
	pendingTo netip.AddrPort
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
	if destination := s.plan.findSocket(site); destination != s.pendingTo {
		s.flushLocked()
		s.pendingTo = destination
	}
	isFirst := len(s.pending) == 0
	s.pending = (&envelope{Packet: packet, payload: payload}).appendTo(s.pending)
	if len(s.pending) >= maxPackedBytes || len(payload) < minFragmentBytes {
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
	if len(s.pending) > 0 {
		_, _ = s.socket.WriteToUDPAddrPort(s.pending, s.pendingTo) // An error is packet loss.
		s.pending = s.pending[:0]
	}
}

// ReadFromUDPAddrPort implements eventloop.Socket.
func (s *emulatedSocket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	for {
		next, isOpen := s.delayed.pop(buffer)
		if !isOpen {
			return 0, netip.AddrPort{}, net.ErrClosed
		}
		if s.acceptPacket(next.Packet) {
			s.readableAt = next.readableAt
			return len(next.payload), next.From, nil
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
		receivedAt := s.clock.now() - eventloop.GetReceiveDelay(s.socket)
		for datagram, rest, isValid := parseEnvelope(buffer[:size]); isValid; datagram, rest, isValid = parseEnvelope(rest) {
			datagram.readableAt = max(datagram.ArrivesAt, receivedAt)
			s.delayed.push(datagram)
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
