// Package memnet is a datagram network inside one process, on the real clock. It opens no socket.
package memnet

import (
	"bytes"
	"cmp"
	"net/netip"
	"sync"
	"time"

	"github.com/google/btree"

	"pollen.example/pollen/internal/testnet/link"
)

// LateThreshold is the delay after its due time from which a datagram counts as late.
const LateThreshold = 10 * time.Millisecond

// Counters are cumulative over all hosts.
type Counters struct {
	// Bytes is at the IP layer. Bytes and Datagrams include lost datagrams.
	Bytes, Datagrams uint64
	// LateDatagrams were read LateThreshold or more after their due time, or overflowed a receive
	// queue. They show that the process lacked CPU time.
	LateDatagrams uint64
}

type datagram struct {
	link.Packet
	// sequence keeps datagrams with the same arrival time in order.
	sequence uint64
	payload  []byte
}

// Network delivers datagrams between its sockets. It is safe for concurrent use.
type Network struct {
	topology  *link.Topology
	lossShare float64
	origin    time.Time

	mutex    sync.Mutex
	sockets  map[netip.AddrPort]*Socket
	inFlight *btree.BTreeG[*datagram]
	timer    *time.Timer
	counters Counters
}

// New returns a network that loses each datagram with probability lossShare.
func New(topology *link.Topology, lossShare float64) *Network {
	n := &Network{
		topology: topology, lossShare: lossShare, origin: time.Now(), sockets: map[netip.AddrPort]*Socket{},
		inFlight: btree.NewG(16, func(a, b *datagram) bool {
			return cmp.Or(cmp.Compare(a.ArrivesAt, b.ArrivesAt), cmp.Compare(a.sequence, b.sequence)) < 0
		}),
	}
	n.timer = time.AfterFunc(time.Hour, n.deliverDue)
	n.timer.Stop()
	return n
}

// GetAddress returns the emulated address of host.
func GetAddress(host int) netip.AddrPort { return link.Site{Host: host}.Address(0) }

// Listen returns the socket of host.
func (n *Network) Listen(host int) *Socket {
	socket := newSocket(n, link.New(n.topology, link.Profile{Site: link.Site{Host: host}, LossShare: n.lossShare}, 0))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[GetAddress(host)] = socket
	return socket
}

// Disconnect discards all later datagrams from and to host, as after a power failure.
func (n *Network) Disconnect(host int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.sockets, GetAddress(host))
}

// Counters returns the current counters.
func (n *Network) Counters() Counters {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.counters
}

func (n *Network) now() time.Duration { return time.Since(n.origin) }

func (n *Network) send(sender *Socket, to netip.AddrPort, payload []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.sockets[sender.address] != sender {
		return
	}
	n.counters.Datagrams++
	n.counters.Bytes += uint64(len(payload) + link.HeaderBytes)
	packet, isSent := sender.link.Send(n.now(), to, len(payload))
	if !isSent {
		return
	}
	sent := &datagram{Packet: packet, sequence: n.counters.Datagrams, payload: bytes.Clone(payload)}
	n.inFlight.ReplaceOrInsert(sent)
	if first, _ := n.inFlight.Min(); first == sent {
		n.timer.Reset(sent.ArrivesAt - n.now())
	}
}

func (n *Network) deliverDue() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.inFlight.Len() > 0 {
		first, _ := n.inFlight.Min()
		if delay := first.ArrivesAt - n.now(); delay > 0 {
			n.timer.Reset(delay)
			return
		}
		n.inFlight.DeleteMin()
		if receiver := n.sockets[first.To]; receiver != nil && !receiver.enqueue(first) {
			n.counters.LateDatagrams++
		}
	}
}

func (n *Network) countIfLate(received *datagram) {
	if n.now()-received.ArrivesAt >= LateThreshold {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.counters.LateDatagrams++
	}
}
