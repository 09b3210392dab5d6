// Package virtual runs protocol state machines on virtual time. A Network is a seeded event
// queue; each of its Hosts implements env.Env. The same seed and the same calls give the same
// execution. No datagram reaches a real socket. Nothing here is safe for concurrent use.
package virtual

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
)

// DefaultDelay is the one-way delay of every datagram until SetLink is called.
const DefaultDelay = 10 * time.Millisecond

// startUnixSeconds is the correct calendar time at virtual time zero: 2030-01-01 UTC.
const startUnixSeconds = 1893456000

// Packet is a datagram in transit.
type Packet struct {
	From, To netip.AddrPort
	Payload  []byte
}

// Link decides what happens to a packet that sender has just sent. It calls Network.Deliver once
// for each copy that arrives, or not at all to lose the packet. It owns packet.Payload.
type Link func(sender *Host, packet Packet)

// Network is a virtual clock, an event queue and the hosts that use them.
type Network struct {
	now        time.Duration
	queue      eventQueue
	random     *rand.Rand
	hosts      map[netip.AddrPort]*Host
	link       Link
	logOutput  io.Writer
	logLevel   slog.Level
	eventCount uint64
}

// New returns a network at virtual time zero that delivers every datagram after DefaultDelay.
func New(seed uint64) *Network {
	n := &Network{random: rand.New(rand.NewPCG(seed, 0)), hosts: map[netip.AddrPort]*Host{}}
	n.link = func(_ *Host, packet Packet) { n.Deliver(DefaultDelay, packet) }
	return n
}

// MakeAddress returns a distinct address in 127.0.0.0/8 for each index below 2^23.
func MakeAddress(index int) netip.AddrPort {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], 127<<24+1<<16+1+uint32(index))
	return netip.AddrPortFrom(netip.AddrFrom4(octets), 4000)
}

// Now returns the virtual time since New.
func (n *Network) Now() time.Duration { return n.now }

// WallTime returns the correct calendar time.
func (n *Network) WallTime() time.Time { return time.Unix(startUnixSeconds, int64(n.now)).UTC() }

// Random returns the seeded generator of the network.
func (n *Network) Random() *rand.Rand { return n.random }

// EventCount returns the number of callbacks that have run.
func (n *Network) EventCount() uint64 { return n.eventCount }

// SetLink replaces the function that handles every sent datagram.
func (n *Network) SetLink(link Link) { n.link = link }

// SetLogOutput makes hosts added later write log records of at least level to output.
func (n *Network) SetLogOutput(output io.Writer, level slog.Level) {
	n.logOutput, n.logLevel = output, level
}

// After runs callback after delay, independently of any host.
func (n *Network) After(delay time.Duration, callback func()) env.Cancel {
	return n.schedule(delay, &event{callback: callback})
}

func (n *Network) schedule(delay time.Duration, e *event) env.Cancel {
	n.queue.push(n.now+max(delay, 0), e)
	return func() { e.callback = nil }
}

// Deliver passes a copy of the payload to the host that is at packet.To after delay, if any.
func (n *Network) Deliver(delay time.Duration, packet Packet) {
	n.queue.push(n.now+max(delay, 0), &event{callback: func() {
		if host := n.hosts[packet.To]; host != nil {
			host.Receive(packet.From, bytes.Clone(packet.Payload))
		}
	}})
}

// RunFor advances virtual time by duration and runs every event that is due.
func (n *Network) RunFor(duration time.Duration) {
	n.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone returns true or timeout has elapsed, and reports whether
// isDone returned true. It calls isDone after every event, so isDone should be cheap.
func (n *Network) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := n.now + max(timeout, 0)
	for !isDone() {
		if len(n.queue.entries) == 0 || n.queue.entries[0].deadline > deadline {
			n.now = deadline
			return isDone()
		}
		entry := n.queue.pop()
		n.now = entry.deadline
		n.runEvent(entry.event)
	}
	return true
}

func (n *Network) runEvent(e *event) {
	if e.callback == nil || e.host != nil && !e.host.admitTimer(e) {
		return
	}
	n.eventCount++
	if e.host != nil && e.host.core != nil {
		e.host.core.queueTimer(e)
	} else {
		e.fire()
	}
}
